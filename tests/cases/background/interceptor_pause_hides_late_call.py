"""RECORD-7: a paused interceptor turns a second charge into a `match`, and the gate passes.

Trigger:  For one amount, the candidate charges again 150 ms after its response. The candidate's
interceptor is paused
          (SIGSTOP) between the response and that call, for 7 s: longer than the default
          `call_window`, and shorter than its 10 s heartbeat timeout. Other customers pay
          meanwhile. There is no change log. `--control` pauses nothing.
Expected: The request is a suspect, and then a `mismatch`; `report --check` exits with 1.
Actual:   It is a `match`, the report has no uncompared effect, and `report --check` exits with
0.
"""

import signal
import threading
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, send_signal, wait_until

REGRESSED_AMOUNT = 4242
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    snapshot_method="copy",
    policy="""
[inbound."POST /payments"]
keep = ["request.amount_cents", "response.state"]
[outbound."POST /charges"]
keep = ["request.amount_cents", "response.state"]
""",
    settings={"replay.call_window": '"5s"'},
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"state": "paid"}


@case.add_route("POST /payments")
def create_payment(request):
    body = request.parse_json()
    response = request.call_provider("POST", "/charges", body).parse_json()
    if request.is_regressed and body["amount_cents"] == REGRESSED_AMOUNT:
        threading.Timer(0.15, request.call_provider, ("POST", "/charges", body)).start()
        Path("/tmp/answered").touch()
    return response


def test_case(cluster):
    cluster.start_run()
    processes = [process for process in cluster.list_sandbox_processes() if process.version == "v2"]
    (service_id,) = [
        process.process_id for process in processes if process.command.startswith(SYSTEM_PYTHON)
    ]
    interceptor_ids = [
        process.process_id
        for process in processes
        if process.command.startswith("shadowtee sandbox helper interceptor") and not IS_CONTROL_RUN
    ]

    def send_payments():
        cluster.send_request("regressed", "POST", "/payments", {"amount_cents": REGRESSED_AMOUNT})
        time.sleep(5.5)
        for index in range(15):
            cluster.send_request("other", "POST", "/payments", {"amount_cents": 1000 + index})
            time.sleep(0.1)

    sender = threading.Thread(target=send_payments)
    sender.start()
    wait_until(
        Path(f"/proc/{service_id}/root/tmp/answered").exists,
        "the candidate's response",
        interval_seconds=0.005,
    )
    send_signal(interceptor_ids, signal.SIGSTOP)
    time.sleep(7)
    send_signal(interceptor_ids, signal.SIGCONT)
    sender.join()
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 double charges match, gate exit status 1",
        f"{outcomes['regressed']['match']} double charges match, gate exit status {gate_status}",
    )


case.run_test(test_case)

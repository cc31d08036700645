"""B1: one paused database of a session replay turns a double charge into a `match`.

Trigger:  There is no change log. A session saves a voucher and then pays. With a voucher, the
candidate charges twice. The
          candidate's database in one of the session replay's two pairs is paused (SIGSTOP) for
          longer than `request_timeout` (3 s here) while it executes the earlier write.
          `--control` pauses nothing.
Expected: The payment is a `mismatch` or inconclusive, and `report --check` exits with 1.
Actual:   It is a `match`, and `report --check` exits with 0.
Cause:    crates/replay/src/exclusive/session_replay.rs:318-346 never looks at the outcome of a
step that is not a target, so the payment
          runs without the session's write and without a caveat. One clean round is a match
          (crates/diff/src/decision.rs:85).
"""

import signal
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response, send_signal, wait_until

case = Case(
    schema="CREATE TABLE vouchers (cart_id int PRIMARY KEY);",
    snapshot_method="copy",
    policy="""
[inbound."POST /carts/{cart_id}/voucher"]
keep = ["path.cart_id"]
[inbound."POST /carts/{cart_id}/payment"]
keep = ["path.cart_id", "response.state"]
[outbound."POST /charges"]
keep = ["response.state"]
[table.vouchers]
keep = ["cart_id"]
""",
    settings={"replay.request_timeout": '"3s"', "compare.gate.min_comparisons_per_route": 1},
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"state": "paid"}


@case.add_route("POST /carts/{cart_id}/voucher")
def add_voucher(request):
    if request.is_regressed:
        Path("/tmp/writing").touch()
    time.sleep(1)
    request.execute_sql("INSERT INTO vouchers VALUES (%s)", request.path_parameters["cart_id"])
    return Response({}, 201)


@case.add_route("POST /carts/{cart_id}/payment")
def create_payment(request):
    response = request.call_provider("POST", "/charges", {}).parse_json()
    if (
        request.execute_sql(
            "SELECT 1 FROM vouchers WHERE cart_id = %s", request.path_parameters["cart_id"]
        )
        and request.is_regressed
    ):
        request.call_provider("POST", "/charges", {})
    return response


def test_case(cluster):
    cluster.start_run()
    concurrent_namespaces = {process.namespace for process in cluster.list_sandbox_processes()}
    cluster.send_request("voucher", "POST", "/carts/7101/voucher", session=7101)
    cluster.send_request("regressed", "POST", "/carts/7101/payment", session=7101)

    def list_writing_database_processes():
        processes = [
            process
            for process in cluster.list_sandbox_processes()
            if process.namespace not in concurrent_namespaces
        ]
        namespaces = [
            process.namespace
            for process in processes
            if process.command.startswith(SYSTEM_PYTHON)
            and Path(f"/proc/{process.process_id}/root/tmp/writing").exists()
        ]
        return [
            process.process_id
            for process in processes
            if process.namespace in namespaces[:1] and "postgres" in process.command.split()[0]
        ]

    if not IS_CONTROL_RUN:
        process_ids = wait_until(list_writing_database_processes, "the session replay's write")
        send_signal(process_ids, signal.SIGSTOP)
        time.sleep(5)
        send_signal(process_ids, signal.SIGCONT)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 double charges match, gate exit status 1",
        f"{outcomes['regressed']['match']} double charges match, gate exit status {gate_status}",
    )


case.run_test(test_case)

"""TALLY-9: a late second charge matches if the candidate's process is paused before it.

Trigger:  A run with a control, and the default `call_window`. The candidate charges again 2 s after
          its response. Its process gets SIGSTOP after the response, and SIGCONT 12 s later.
          `--control` sends no signal.
Expected: No match, and the gate fails.
Actual:   The request matches, and the gate passes.
"""

import contextlib
import signal
import threading
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, Case, send_signal, wait_until

PROCESS_NAME = "timer-started"
case = Case(
    schema="CREATE TABLE orders (id serial PRIMARY KEY, total_cents int)",
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    settings={"replay.call_window": '"5s"'},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    total_cents = request.parse_json()["total_cents"]
    arguments = ("POST", "/charges", {"amount_cents": total_cents})
    request.call_provider(*arguments)
    request.execute_sql("INSERT INTO orders (total_cents) VALUES (%s)", total_cents)
    if request.is_regressed and total_cents == 5000:
        threading.Timer(2, request.call_provider, arguments).start()
        # The name tells the test when to send SIGSTOP.
        Path("/proc/self/comm").write_text(PROCESS_NAME)
    return {}


def list_renamed_processes(cluster):
    with contextlib.suppress(OSError):
        return [
            process.process_id
            for process in cluster.list_sandbox_processes()
            if Path(f"/proc/{process.process_id}/comm").read_text().strip() == PROCESS_NAME
        ]


def test_case(cluster):
    cluster.start_run()
    for total_cents in range(1000, 1012):
        cluster.send_request("correct", "POST", "/checkout", {"total_cents": total_cents})
    cluster.send_request("regressed", "POST", "/checkout", {"total_cents": 5000})
    cluster.run_command("run", "stop")
    process_ids = wait_until(lambda: list_renamed_processes(cluster), "the candidate's timer", 40)
    if not IS_CONTROL_RUN:
        time.sleep(0.3)
        send_signal(process_ids, signal.SIGSTOP)
        time.sleep(12)
        send_signal(process_ids, signal.SIGCONT)
    wait_until(lambda: "finished" in cluster.run_command("run", "list"), "the run's end", 120, 0.5)
    match_count = cluster.count_outcomes()["regressed"]["match"]
    return (
        "0 false matches, gate exit status 1",
        f"{match_count} false matches, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)

"""B1: a session replay continues after an earlier write of the session has timed out.

Trigger:  There is no change log. The candidate's databases of a session replay are paused
(SIGSTOP) for longer than
          `request_timeout` (3 s here) while they execute an earlier write of the session. The
          candidate prefixes each read with "probed", so that its verdict shows what it read.
          `--control` pauses nothing.
Expected: The read's verdict shows the write: "probed s1".
Actual:   It is a mismatch that shows "probed": the write is missing, and the candidate is
blamed for that.
Cause:    crates/replay/src/exclusive/session_replay.rs:318-346 never looks at the outcome of a
step that is not a target. The timeout
          restarts the service (crates/replay/src/instance/mod.rs:210-218), which aborts the
          write, and no caveat is added. For a field that has had a mismatch, the two rounds of
          that one pass suffice (crates/diff/src/decision.rs:107-130).
"""

import signal
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response, send_signal, wait_until

case = Case(
    schema="CREATE TABLE items (cart_id int, step int, PRIMARY KEY (cart_id, step));",
    snapshot_method="copy",
    policy="""
[inbound."POST /carts/{cart_id}/items"]
keep = ["path.cart_id"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "response.steps"]
[table.items]
keep = ["cart_id", "step"]
""",
    settings={"replay.request_timeout": '"3s"'},
)


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    if request.is_regressed:
        Path("/tmp/writing").touch()
    time.sleep(1)
    request.execute_sql("INSERT INTO items VALUES (%s, 1)", request.path_parameters["cart_id"])
    return Response({}, 201)


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    rows = request.execute_sql(
        "SELECT step FROM items WHERE cart_id = %s", request.path_parameters["cart_id"]
    )
    return {
        "steps": " ".join(
            ["probed" if request.is_regressed else "plain", *(f"s{row['step']}" for row in rows)]
        )
    }


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("first_read", "GET", "/carts/7100")
    cluster.wait_for_verdicts()
    old_process_ids = {process.process_id for process in cluster.list_sandbox_processes()}
    cluster.send_request("write", "POST", "/carts/7101/items", session=7101)
    cluster.send_request("read", "GET", "/carts/7101", session=7101)

    def list_writing_databases():
        processes = [
            process
            for process in cluster.list_sandbox_processes()
            if process.version == "v2" and process.process_id not in old_process_ids
        ]
        writing = [
            process
            for process in processes
            if process.command.startswith(SYSTEM_PYTHON)
            and Path(f"/proc/{process.process_id}/root/tmp/writing").exists()
        ]
        return len(writing) == 2 and [
            process.process_id for process in processes if "postgres" in process.command.split()[0]
        ]

    if not IS_CONTROL_RUN:
        process_ids = wait_until(list_writing_databases, "the session replay's write")
        send_signal(process_ids, signal.SIGSTOP)
        time.sleep(5)
        send_signal(process_ids, signal.SIGCONT)
    cluster.finish_run()
    return ['"probed s1"'], [
        difference["candidate"] for difference in cluster.verdicts[-1]["differences"]
    ]


case.run_test(test_case)

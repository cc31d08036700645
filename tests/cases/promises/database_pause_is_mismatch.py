"""RECORD-16: a paused shadow database makes production's own version a `mismatch`.

Trigger:  Candidate and control are the same program, and there is no change log. The
candidate's databases are paused
          (SIGSTOP) for longer than `request_timeout` (3 s here) while a request runs: once in
          the concurrent replay, which makes it a suspect, and once in its session replay.
          `--control` omits the second pause.
Expected: It is a `match` or inconclusive: "a failure of the control or the sandbox never is" a
mismatch.
Actual:   It is a `mismatch` (status 200 against a timeout), and the gate fails.
Cause:    A timeout needs only two rounds and no new process
(crates/diff/src/decision.rs:110-130), and a session replay runs its
          two rounds at the same moment (crates/replay/src/exclusive/session_replay.rs:318-321),
          so one pause is "shown twice". crates/replay/src/instance/mod.rs:196-201 does not ask
          whether the sandbox's own database was answering.
"""

import signal
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, send_signal, wait_until

case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY); INSERT INTO dishes VALUES (1);",
    snapshot_method="copy",
    policy="""
[inbound."GET /dishes"]
keep = ["response.count"]
[table.dishes]
keep = ["id"]
""",
    settings={"replay.request_timeout": '"3s"'},
)


@case.add_route("GET /dishes")
def count_dishes(request):
    if request.is_regressed:
        Path("/tmp/running").touch()
    time.sleep(1)
    return dict(request.execute_sql("SELECT count(*) FROM dishes")[0])


def pause_candidate_databases(cluster, sandbox_count, excluded_namespaces):
    """Pause the databases once `sandbox_count` candidates have the request. Return their
    network namespaces."""

    def list_running_processes():
        processes = [
            process
            for process in cluster.list_sandbox_processes()
            if process.version == "v2" and process.namespace not in excluded_namespaces
        ]
        running = [
            process
            for process in processes
            if process.command.startswith(SYSTEM_PYTHON)
            and Path(f"/proc/{process.process_id}/root/tmp/running").exists()
        ]
        return len(running) == sandbox_count and processes

    processes = wait_until(list_running_processes, f"{sandbox_count} candidates to get the request")
    process_ids = [
        process.process_id for process in processes if "postgres" in process.command.split()[0]
    ]
    send_signal(process_ids, signal.SIGSTOP)
    time.sleep(4)
    send_signal(process_ids, signal.SIGCONT)
    return {process.namespace for process in processes}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("read", "GET", "/dishes")
    concurrent_namespaces = pause_candidate_databases(cluster, 1, set())
    if not IS_CONTROL_RUN:
        pause_candidate_databases(cluster, 2, concurrent_namespaces)
    outcomes = cluster.finish_run()
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


case.run_test(test_case)

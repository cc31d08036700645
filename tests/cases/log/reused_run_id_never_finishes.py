"""LOGBUG-19: after a controller has lost its disk, a new run can get the ID of a deleted one
and never starts.

Trigger: the newest run is deleted. The only controller (the default) is started with an empty
disk, `apply` is repeated, and a run is started.
Expected: the run compares its 100 requests and finishes.
Actual: it stays `running` with copied = 0, no worker gets a partition, and `run stop --wait`
does not return.
Cause: the new ID is one above the highest run on any shard, which leaves out the shards'
`deleted_runs` (crates/controller/src/methods.rs:202, state/runs.rs:72). A shard answers
`OpenRun` for a deleted ID with success, and does nothing (crates/log/src/state/runs.rs:113).

--control does not delete the run.
"""

import json
import shutil
import time

from log_cluster import IS_CONTROL, run_test, wait_until


def check_new_run(cluster):
    cluster.start_all()
    cluster.run_command("run", "start", must_succeed=True)
    cluster.run_command("run", "stop", "--wait", must_succeed=True)
    if not IS_CONTROL:
        cluster.run_command("run", "delete", "1", must_succeed=True)
    wait_until(lambda: bool(cluster.get_ledger()["runs"]) == IS_CONTROL, "the log to delete run 1")
    cluster.stop_node("controller-1")
    shutil.rmtree(cluster.get_node_directory("controller-1"))
    cluster.start_node("controller-1")
    cluster.run_command("apply", must_succeed=True)
    time.sleep(2)
    cluster.run_command("run", "start", must_succeed=True)
    cluster.send_requests("request", 100)
    exit_status = cluster.run_command("run", "stop", "--wait", timeout_seconds=40).returncode
    report = json.loads(cluster.run_command("report", "--json", must_succeed=True).stdout)
    return (exit_status, report["ledger"]["compared"]) == (0, 100), (
        f"expected `run stop --wait` to exit with 0, and 100 compared; actual exit status {exit_status} (124 is a timeout after 40 s), "
        f"ledger {report['ledger']}, problems {report['problems']}"
    )


run_test(check_new_run, has_worker=True)

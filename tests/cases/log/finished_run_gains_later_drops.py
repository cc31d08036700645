"""LOGBUG-12: the ledger of a finished run gains drops that happened long after its end.

Trigger: a gateway that has dropped at least one copy is restarted during run 1. Run 1 finishes,
and its gate passes. 10 s later, drops happen while the controller is restarted.
Expected: the report of run 1 does not change.
Actual: it gains all of those drops, and its gate now fails.
Cause: a new leader has no `DropTimes` (crates/controller/src/reconcile.rs:32), so
`find_earliest` treats the old drops of every listed producer as new, also those of a producer
that has exited, and takes the minimum of their `complete_through`
(crates/controller/src/drop_times.rs:30-32). `count_between` then adds the sample to every run
that ends after that time (state/drop_history.rs:60). An exited producer is listed for an hour,
and a lost one indefinitely.

--control leaves the controller running.
"""

import json
import time

from log_cluster import IS_CONTROL, run_test, wait_until


def get_result(cluster):
    ledger = json.loads(cluster.run_command("report", "--json", must_succeed=True).stdout)["ledger"]
    return {
        "copied": ledger["copied"],
        "dropped": ledger["dropped"],
        "gate_status": cluster.run_command("report", "--check").returncode,
    }


def check_finished_run(cluster):
    cluster.start_all()
    cluster.run_command("run", "start", must_succeed=True)
    cluster.send_requests("dropped", 1, path="/undeclared")
    cluster.stop_node("gateway-1")
    cluster.start_node("gateway-1")
    cluster.wait_for_tees(2)
    cluster.send_requests("saved", 100)
    cluster.run_command("run", "stop", "--wait", must_succeed=True)
    time.sleep(10)
    expected = get_result(cluster)
    if not IS_CONTROL:
        cluster.stop_node("controller-1")
    cluster.send_requests("later", 500, path="/undeclared")
    cluster.wait_for_settlement()
    if not IS_CONTROL:
        cluster.start_node("controller-1")
    wait_until(lambda: cluster.run_command("run", "list").returncode == 0, "the controller")
    time.sleep(3)
    actual = get_result(cluster)
    return actual == expected, f"expected {expected}; actual {actual}"


run_test(check_finished_run, has_worker=True)

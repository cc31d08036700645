"""LOGBUG-2: a run's ledger lacks the drops that happened while the controller was down, and its
gate passes.

Trigger: the controller is stopped (capture continues, OPS-6). Of 1,000 requests, 900 are
dropped before saving. The controller is started 8 s later. A run then replays the time range of
these requests.
Expected: the run's ledger has copied = 1,000 and 900 drops, and `report --check` exits with 1
(10% compared).
Actual: copied = 100, no drop, and the gate passes. A run over a later, idle range gets the 900
drops instead.
Cause: `DropTimes` is only in the leader's memory (crates/controller/src/reconcile.rs:32,
lib.rs:92). Without an entry, `find_earliest` dates all of a producer's new drops to its
*current* `complete_through` minus `closing_lag` (crates/controller/src/drop_times.rs:30), and
`count_between` skips them (state/drop_history.rs:60).

--control leaves the controller running.
"""

import json
import time

from log_cluster import IS_CONTROL, format_time, run_test, wait_until

SAVED_COUNT, DROPPED_COUNT = 100, 900


def replay_range(cluster, start_time, end_time):
    """Return the ledger of a run over the range, and the exit status of its gate."""
    cluster.run_command(
        "run", "start", "--from", start_time, "--to", end_time, "--wait", must_succeed=True
    )
    return json.loads(cluster.run_command("report", "--json").stdout)[
        "ledger"
    ], cluster.run_command("report", "--check").returncode


def check_run_ledger(cluster):
    cluster.start_all()
    if not IS_CONTROL:
        cluster.stop_node("controller-1")
    start_time = format_time(time.time() - 0.5)
    cluster.send_requests("saved", SAVED_COUNT)
    cluster.send_requests("dropped", DROPPED_COUNT, path="/undeclared")
    time.sleep(1)
    end_time = format_time()
    print("cluster ledger:", cluster.wait_for_settlement())
    time.sleep(6)
    idle_start_time = format_time()
    time.sleep(2)
    if not IS_CONTROL:
        cluster.start_node("controller-1")
    wait_until(lambda: cluster.run_command("status").returncode == 0, "a healthy cluster")
    time.sleep(2)
    idle_end_time = format_time()
    ledger, gate_status = replay_range(cluster, start_time, end_time)
    idle_ledger, _ = replay_range(cluster, idle_start_time, idle_end_time)
    dropped_count, idle_dropped_count = (
        sum(terms["dropped"].values()) for terms in (ledger, idle_ledger)
    )
    return (dropped_count, gate_status, idle_dropped_count) == (DROPPED_COUNT, 1, 0), (
        f"expected copied {SAVED_COUNT + DROPPED_COUNT}, dropped {DROPPED_COUNT}, gate exit status 1, and 0 drops in a later idle range; "
        f"actual copied {ledger['copied']}, dropped {dropped_count}, gate exit status {gate_status}, and {idle_dropped_count} drops"
    )


run_test(check_run_ledger, has_worker=True)

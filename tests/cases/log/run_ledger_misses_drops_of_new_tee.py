"""LOGBUG-3: a run's ledger lacks the drops of a tee that the log first hears of after the run's
end.

Trigger: the agent of one of two hosts is down, and that host's gateway is restarted. During run
1, it serves 900 requests, which are dropped as `no_lease`; the other host serves 100. The run
is stopped, and the agent starts 6 s later.
Expected: "A run's ledger has the drops before saving that can have happened in its time range,
however late they are reported": copied = 1,000, with 900 drops, and `report --check` exits with
1.
Actual: the cluster's ledger has the 900 drops, but the run has copied = 100 and no drop, and
its gate passes.
Cause: a shard gives a new producer `complete_through = now`
(crates/log/src/state/append.rs:169), and the controller dates the drops of a new producer to
`complete_through` minus `closing_lag` (crates/controller/src/drop_times.rs:30), although the
append states the tee's age.

--control starts the agent before the run is stopped.
"""

import json
import time

from log_cluster import IS_CONTROL, run_test

SAVED_COUNT, DROPPED_COUNT = 100, 900


def check_run_ledger(cluster):
    cluster.start_all()
    cluster.run_command("run", "start", must_succeed=True)
    cluster.stop_node("gateway-2")
    time.sleep(1)
    cluster.stop_node("agent-2")
    cluster.start_node("gateway-2")
    time.sleep(2)
    cluster.send_requests("saved", SAVED_COUNT)
    cluster.send_requests("dropped", DROPPED_COUNT, host_number=2)
    if IS_CONTROL:
        cluster.start_node("agent-2")
        cluster.wait_for_settlement()
    cluster.run_command("run", "stop", "--wait", must_succeed=True)
    time.sleep(6)
    if not IS_CONTROL:
        cluster.start_node("agent-2")
    print("cluster ledger:", cluster.wait_for_settlement())
    time.sleep(3)
    ledger = json.loads(cluster.run_command("report", "--json").stdout)["ledger"]
    dropped_count, gate_status = (
        sum(ledger["dropped"].values()),
        cluster.run_command("report", "--check").returncode,
    )
    return (dropped_count, gate_status) == (DROPPED_COUNT, 1), (
        f"expected copied {SAVED_COUNT + DROPPED_COUNT}, dropped {DROPPED_COUNT}, gate exit status 1; "
        f"actual copied {ledger['copied']}, dropped {dropped_count}, gate exit status {gate_status}"
    )


run_test(check_run_ledger, has_worker=True, host_count=2)

"""LOGBUG-22: a single-replica log node starts without one shard's files, and the ledger still
reconciles.

Trigger: a log with one node and two shards is stopped, and the files of `shard-1` are deleted.
`shard-0`, the index of shard 1 and the restart marker remain.
Expected: "If a retained, committed entry is corrupt, truncated or missing, the node refuses to
start".
Actual: it forms shard 1 anew. Its saved captures are gone, and count as in flight for good;
`ledger` exits with 0.
Cause: `check_sole_copy` skips a directory without files, even if the marker has a position
(crates/replication/src/store/recovery.rs:115-121).

--control deletes only the segments, which the node refuses.
"""

import time

from log_cluster import IS_CONTROL, run_test, wait_until

REQUEST_COUNT = 1000


def check_refusal(cluster):
    cluster.start_all()
    cluster.send_requests("saved", REQUEST_COUNT)
    cluster.wait_for_settlement()
    cluster.stop_node("gateway-1")
    time.sleep(3)
    cluster.stop_node("log-1")
    for path in (cluster.get_node_directory("log-1") / "shard-1").glob("0*" if IS_CONTROL else "*"):
        path.unlink()
    cluster.start_node("log-1")
    time.sleep(3)
    if (exit_status := cluster.processes["log-1"].poll()) is not None:
        return True, f"expected a refusal; actual exit status {exit_status}"
    wait_until(cluster.get_ledger, "the ledger")
    _, request_ids = cluster.export_request_ids()
    return False, (
        f"expected a refusal; actual: the node runs with {len(request_ids)} of {REQUEST_COUNT} captures, ledger "
        f"{cluster.get_totals()} with exit status {cluster.get_ledger()['exit_status']}"
    )


run_test(check_refusal, log_count=1)

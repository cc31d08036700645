"""LOGBUG-16: a new replica that is restarted while a log grows from one node to three cannot
start again.

Trigger: a log with one node has purged some captures. Two nodes are added, and `shard
rebalance` runs. A new node is killed while it copies the retained entries, which takes as long
as copying up to `retention_bytes`.
Expected: it starts, and the repeated command completes. Nothing is corrupt, and log-1 has every
entry.
Actual: it exits at every start with "the committed entry at index N is corrupt or missing, and
there is no other replica".
Cause: `publish_position` treats a replica as the sole copy whenever the group has one voter,
even if this replica is only a learner (crates/replication/src/store/writer.rs:99-101).
`check_sole_copy` then demands the entries that are not backfilled yet
(store/recovery.rs:108-126).

--control kills the node after the rebalance.
"""

import signal
import subprocess
import time

from log_cluster import BINARY, IS_CONTROL, HarnessError, get_port, run_test


def check_restart(cluster):
    cluster.start_all()
    cluster.send_requests("saved", 1000, rate=100, padding_bytes=50_000)
    cluster.wait_for_settlement()
    time.sleep(4)
    cluster.settings.update(
        {f"log.{name}.address": f'"127.0.0.1:{get_port(name)}"' for name in ("log-2", "log-3")}
    )
    cluster.write_configuration()
    cluster.start_node("log-2")
    cluster.start_node("log-3")
    time.sleep(1)
    rebalance = cluster.processes["rebalance"] = subprocess.Popen(
        [BINARY, "shard", "rebalance"], cwd=cluster.directory, stdout=subprocess.DEVNULL
    )
    deadline = time.monotonic() + 30
    while not (cluster.get_node_directory("log-2") / "shard-0/backfill.partial").exists():
        if time.monotonic() > deadline:
            raise HarnessError("log-2 did not backfill")
    if IS_CONTROL:
        rebalance.wait(60)
    cluster.stop_node("log-2", signal.SIGKILL)
    exit_statuses = []
    while len(exit_statuses) < 3 and None not in exit_statuses:
        cluster.start_node("log-2")
        time.sleep(2)
        exit_statuses.append(cluster.processes["log-2"].poll())
    last_line = (cluster.directory / "log-2.log").read_text().splitlines()[-1]
    return exit_statuses == [
        None
    ], f"expected log-2 to run; actual exit statuses {exit_statuses}: {last_line}"


run_test(check_restart, log_count=1, shard_count=1, settings={"storage.retention_bytes": '"32MiB"'})

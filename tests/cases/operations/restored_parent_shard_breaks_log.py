"""ADMIN-13: restoring one shard's nodes to before its split hides the other shard's saved
captures, and makes every agent reset in a loop.

Trigger: six log nodes. log-1 to log-3 hold shard 0, and are backed up. A split adds shard 1 on
log-4 to log-6. Then only log-1 to log-3 are restored, the manual's remedy for an entry that is
corrupt on all of them.
Expected: only shard 0's captures since the backup are lost, or the nodes refuse to start.
Actual: the captures on the untouched shard 1 are in no export and no ledger. Every 5 s the agent
logs "the log was replaced", and 16,384 more requests are written off as `gateway_lost`. `capture
export` and runs wait for it. Restarts do not help, and `status` blames the agent.
Cause: the restored nodes adopt the split from their peers (`follow_topology`,
crates/log/src/server/shard_set.rs), and announce it, while shard 0's state lacks it. So that shard
answers `is_from_previous_log` (crates/log/src/state/append.rs), the agent forgets the split, and its
next poll learns it again.

--control takes the backup after the split.
"""

import shutil
import time

from log_cluster import IS_CONTROL, run_test

PARENT_NAMES = ["log-1", "log-2", "log-3"]
REQUEST_COUNT = 200


def copy_parent_nodes(cluster, source, destination):
    for name in PARENT_NAMES:
        cluster.stop_node(name)
    for name in PARENT_NAMES:
        shutil.rmtree(cluster.directory / destination / name, ignore_errors=True)
        shutil.copytree(cluster.directory / source / name, cluster.directory / destination / name)
        cluster.start_node(name)


def check_restore(cluster):
    cluster.start_all()
    if not IS_CONTROL:
        copy_parent_nodes(cluster, "data/log", "backup")
    cluster.run_command("shard", "split", "--shard-count", "2", must_succeed=True)
    if IS_CONTROL:
        copy_parent_nodes(cluster, "data/log", "backup")
    cluster.send_requests("split", REQUEST_COUNT, rate=200)
    cluster.wait_for_settlement()
    copy_parent_nodes(cluster, "backup", "data/log")
    time.sleep(4)
    cluster.send_requests("new", REQUEST_COUNT, rate=25)
    result, request_ids = cluster.export_request_ids(timeout_seconds=5)
    child_count = sum(request_id.startswith("split") for request_id in request_ids)
    reset_count = (cluster.directory / "agent-1.log").read_text().count("the log was replaced")
    print(cluster.run_command("status").stdout)
    return result.returncode == 0 and child_count > 0 and reset_count <= 1, (
        f"expected about {REQUEST_COUNT // 2} captures of shard 1, and at most one reset; actual "
        f"{child_count}, {reset_count} resets, export exit status {result.returncode}, "
        f"{cluster.get_totals()}"
    )


run_test(check_restore, log_count=6, shard_count=1)

"""ADMIN-13: a child that is down when its parent is restored alone becomes unreadable.

Trigger: log-1 to log-3 hold shard 0, and are backed up. A split adds shard 1 on log-4 to log-6. Those
start 10 s after the first three are restored.
Expected: shard 1's captures are exported.
Cause: the parent waits only 5 s for the child (crates/log/src/server/lost_splits.rs).

--control starts the child first.
"""

import shutil
import time

from log_cluster import IS_CONTROL, run_test

PARENT_NAMES, CHILD_NAMES = ["log-1", "log-2", "log-3"], ["log-4", "log-5", "log-6"]


def copy_stopped_parent(cluster, source, destination):
    for name in PARENT_NAMES:
        cluster.stop_node(name)
        shutil.rmtree(cluster.directory / destination / name, ignore_errors=True)
        shutil.copytree(cluster.directory / source / name, cluster.directory / destination / name)


def check_restore(cluster):
    cluster.start_all()
    copy_stopped_parent(cluster, "data/log", "backup")
    for name in PARENT_NAMES:
        cluster.start_node(name)
    cluster.run_command("shard", "split", "--shard-count", "2", must_succeed=True)
    cluster.send_requests("split", 200, rate=100)
    cluster.wait_for_settlement()
    for name in CHILD_NAMES:
        cluster.stop_node(name)
    copy_stopped_parent(cluster, "backup", "data/log")
    for names in (CHILD_NAMES, PARENT_NAMES) if IS_CONTROL else (PARENT_NAMES, CHILD_NAMES):
        for name in names:
            cluster.start_node(name)
        time.sleep(10)
        # The new processes have restart markers, and must still wait for the child.
        for name in PARENT_NAMES if names == PARENT_NAMES else []:
            cluster.stop_node(name)
            cluster.start_node(name)
            time.sleep(2)
    capture_count = len(cluster.export_request_ids(timeout_seconds=45)[1])
    return capture_count > 0, f"expected the captures of shard 1; actual {capture_count}"


run_test(check_restore, log_count=6, shard_count=1)

"""ADMIN-12: `shard rebalance` cannot move a shard off full log nodes one at a time.

Trigger: all three log nodes are full. The operator adds log-4 with a large disk, and drains log-1.
Expected: the replica moves, or the command names the obstacle.
Actual: log-4 copies everything. The command then waits for its timeout of 6 hours with "log-2 is
catching up", although log-2 has every entry.
Cause: `check_replicas_complete` (crates/replication/src/membership.rs) uses
`list_synchronized_followers`, which is meant for successors and omits a follower with a full disk.

--control leaves free space.
"""

import shutil
import time

from log_cluster import IS_CONTROL, get_port, run_test

DISK_BYTES = 32 << 20
FREE_BYTES = DISK_BYTES // 8 - 100_000


def check_rebalance(cluster):
    for name in cluster.log_names:
        cluster.mount_small_disk(name, str(DISK_BYTES))
    cluster.start_all()
    cluster.send_requests("old", 100)
    for name in [] if IS_CONTROL else cluster.log_names:
        directory = cluster.get_node_directory(name)
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - FREE_BYTES))
    time.sleep(1)
    cluster.settings["log.log-4.address"] = f'"127.0.0.1:{get_port("log-4")}"'
    cluster.write_configuration()
    cluster.start_node("log-4")
    time.sleep(1)
    result = cluster.run_command("shard", "rebalance", "--drain", "log-1", "--timeout", "15s")
    print(cluster.run_command("shard", "list").stdout)
    return result.returncode == 0 or "disk" in result.stderr, (
        f"expected exit status 0, or a message about disk space; actual {result.returncode}, "
        f"{result.stderr.splitlines()[-1:]}"
    )


run_test(check_rebalance, shard_count=1)

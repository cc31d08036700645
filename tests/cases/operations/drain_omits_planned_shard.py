"""DRAIN-1: `shard rebalance --drain` leaves the drained node in a shard whose split is planned.

Trigger: the log nodes restart, so a split waits 10 s for the agents. Meanwhile log-4 is killed and
drained.
Expected: the drain exits with 0, the split completes, and no shard has log-4 as a member.
Cause: `shard rebalance` (shadowtee/src/commands/shard.rs) moved only the shards of the slot table.

--control lets the split complete before the drain.
"""

import signal

from log_cluster import IS_CONTROL, HarnessError, run_test

SPLIT_ARGUMENTS = ["shard", "split", "--shard-count", "3", "--timeout"]


def check_drain(cluster):
    cluster.start_all()
    cluster.send_requests("old", 50)
    cluster.wait_for_settlement()
    for change_node in (cluster.stop_node, cluster.start_node):
        for name in cluster.log_names:
            change_node(name)
    split = cluster.run_command(*SPLIT_ARGUMENTS, "30s" if IS_CONTROL else "2s")
    if (split.returncode == 0) != IS_CONTROL:
        raise HarnessError(f"the split exited with {split.returncode}: {split.stderr}")
    cluster.stop_node("log-4", signal.SIGKILL)
    results = [cluster.run_command("shard", "rebalance", "--drain", "log-4", "--timeout", "30s")]
    cluster.settings["log.log-4.address"] = None
    cluster.write_configuration()
    cluster.log_names.remove("log-4")
    results += [cluster.run_command(*SPLIT_ARGUMENTS, "30s"), cluster.run_command("shard", "list")]
    print(*(result.stdout + result.stderr for result in results))
    statuses = [result.returncode for result in results]
    return not any(statuses), f"expected drain, split and list to exit with 0; actual {statuses}"


run_test(check_drain, log_count=4)

"""REVIEW-23: `capture export` and `ledger` read an empty duplicate of a shard.

Trigger: a log grows from log-1 to three nodes. While the other two are down, log-1's disk is
replaced, and it starts with its original file, which lists only log-1.
Expected: both commands have the saved captures, or fail.
Actual: neither has a capture, and `capture export` exits with 0.
Cause: only the controller asked the other log nodes about a shard without a fingerprint
(crates/controller/src/duplicates.rs).

--control keeps log-1's disk.
"""

from duplicate_group import start_duplicate_group
from log_cluster import IS_CONTROL, run_test


def check_commands(cluster):
    start_duplicate_group(cluster, keeps_disk=IS_CONTROL)
    cluster.start_node("controller-1")
    results = [cluster.run_command("ledger"), cluster.run_command("capture", "export")]
    for result in results:
        print(result.stdout, result.stderr)
    statuses = [result.returncode for result in results]
    return statuses == [2, 2], f"expected the exit statuses [2, 2]; actual {statuses}"


run_test(check_commands, log_count=1, shard_count=1)

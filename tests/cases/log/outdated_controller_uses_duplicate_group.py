"""REVIEW-23: a controller whose file lists only a duplicate group's node activates the duplicate.

Trigger: a log grows from log-1 to three nodes. While the other two are down, log-1's disk is
replaced. It and the controller start with the original file, which lists only log-1.
Expected: `ledger` with the current file has the saved captures, or fails.
Cause: the controller asks only the log nodes of its file (crates/controller/src/duplicates.rs), and
a log that was replaced on purpose looks the same.

--control starts the controller with the current file.
"""

import time

from duplicate_group import start_duplicate_group
from log_cluster import IS_CONTROL, run_test


def check_ledger(cluster):
    start_duplicate_group(cluster)
    config_name = "shadowtee.toml" if IS_CONTROL else "original.toml"
    cluster.start_node("controller-1", "--config", config_name)
    time.sleep(15)
    result = cluster.run_command("ledger")
    return result.returncode == 2, f"expected exit status 2; actual {result}"


run_test(check_ledger, log_count=1, shard_count=1)

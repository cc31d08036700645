"""H6: `ledger` shows nothing while one shard is down.

Trigger: two shards on six log nodes, and the replicas of shard 0 are stopped.
Expected: `ledger` prints the terms of shard 1.
Cause: `get_shard_statuses` (crates/log/src/client/mod.rs) fails if any shard does.

--control stops no node.
"""

import json

from log_cluster import IS_CONTROL, run_test


def check_ledger(cluster):
    cluster.start_all()
    listing = json.loads(cluster.run_command("shard", "list", "--json").stdout)
    for name, replicas in listing["replicas"].items():
        if not IS_CONTROL and any(replica["group"] == "shard-0" for replica in replicas):
            cluster.stop_node(name)
    result = cluster.run_command("ledger")
    return bool(result.stdout), f"expected a ledger; actual {result.stdout}{result.stderr}"


run_test(check_ledger, log_count=6, shard_count=2)

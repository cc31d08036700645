"""H6: `ledger --json` shows nothing while one shard is down.

Trigger:  two shards on six log nodes, and the replicas of shard 0 are stopped.
Expected: `ledger --json` prints the terms of shard 1.
Actual:   it prints only an error.
Baseline: `ledger` without that option.
"""

import json

from baseline_checks import check_variants, select_variants
from log_cluster import run_test

OPTIONS = select_variants(baseline=[], json=["--json"])


def check_ledger(cluster):
    cluster.start_all()
    listing = json.loads(cluster.run_command("shard", "list", "--json").stdout)
    for name, replicas in listing["replicas"].items():
        if any(replica["group"] == "shard-0" for replica in replicas):
            cluster.stop_node(name)
    outputs = {label: cluster.run_command("ledger", *it).stdout for label, it in OPTIONS.items()}
    print(outputs)
    check_variants(
        {label: {"has_output": bool(it)} for label, it in outputs.items()}, {"has_output": True}
    )


run_test(check_ledger, log_count=6, shard_count=2)

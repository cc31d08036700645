"""TOOL-1: `teardown --yes --object-store` on one log host leaves the objects of each shard that
has no replica on that host.

Trigger: four log nodes on four hosts (one data directory each), four shards, and an object
store. The documented removal follows: stop all nodes, `teardown --yes --object-store` on one
host, and `teardown --yes` on the others.
Control: three log nodes, so each host has a replica of each shard.
Cause: a node writes `shard-N.prefix` only for its own replicas (log/src/server/objects.rs
`save_prefix`; an idle replica has no `first_timeline`), and teardown.rs `find_objects` deletes
only those prefixes.
"""

import collections

from deployment import IS_CONTROL, Deployment, run_check, wait_until
from operator_tools import list_objects, start_object_store, stop_all_nodes

SHARD_COUNT = 4


def count_objects_by_shard(deployment):
    return dict(collections.Counter(key.split("/")[2] for key in list_objects(deployment)))


def check_teardown():
    settings = {
        "cluster.shard_count": SHARD_COUNT,
        "storage.tier_after": "1s",
        "worker.worker-1": None,
    }
    with Deployment(settings, log_count=3 if IS_CONTROL else 4) as deployment:
        start_object_store(deployment)
        deployment.start_production()
        names = deployment.list_names("log")
        for name in names:
            deployment.write_config(f"{name}.toml", {"cluster.data_directory": f"data-{name}"})
            deployment.start_node("log", name, config=f"{name}.toml")
        deployment.start_node("controller", "controller-1")
        deployment.run_command("apply")
        deployment.start_node("agent", "local")
        deployment.start_node("gateway", "edge")
        deployment.wait_until_healthy()
        deployment.send_item_requests(400)
        wait_until(
            lambda: len(count_objects_by_shard(deployment)) == SHARD_COUNT,
            "an object of each shard",
        )
        stop_all_nodes(deployment)
        print("before:", count_objects_by_shard(deployment))
        for name in names:
            result = deployment.run_command(
                "teardown",
                "--yes",
                "--config",
                f"{name}.toml",
                *["--object-store"] * (name == names[0]),
            )
            print(f"{name}: exit status {result.returncode}\n{result.stdout}{result.stderr}")
        remaining = count_objects_by_shard(deployment)
        return not remaining, "no object in the bucket", remaining


run_check(check_teardown)

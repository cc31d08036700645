"""TOOL-2: A split log that is restored from a backup beside its original sends the added
shard's calls to the original.

Trigger: `shard split` from 1 shard to 2. Stop the nodes, copy the data directory, and start the
original and the copy, whose file has other addresses for every node. Then `run delete 1` in the
copy. The original's verdicts of the added shard are gone.
Control: `cluster.shard_count = 2` and no split.
Cause: log/src/client/topology.rs `create_shard_client` prefers the addresses that were stored
at the split, and does not resolve the members' names in the configuration as
replication/src/replica.rs `resolve_member` does.
"""

import shutil
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until
from operator_tools import export_item_ids, stop_all_nodes

REQUEST_COUNT = 200


def check_restore():
    with Deployment({"cluster.shard_count": 2 if IS_CONTROL else 1}) as deployment:
        deployment.start_cluster()
        deployment.run_command("shard", "split", "--shard-count", 2)
        time.sleep(3)  # The split takes effect at a timestamp in the near future.
        deployment.run_command("run", "start")
        deployment.send_item_requests(REQUEST_COUNT)
        deployment.run_command("run", "stop", "--wait")
        expected = deployment.count_verdicts(1)
        if expected != {"match": REQUEST_COUNT}:
            raise HarnessError(f"the run has the verdicts {expected}")
        stop_all_nodes(deployment)
        for role in ("log", "controller"):
            shutil.copytree(
                deployment.directory / "data" / role, deployment.directory / "restored" / role
            )
        overrides = {
            key: deployment.get_address(f"restored-{key}")
            for key in deployment.settings
            if key.endswith((".address", ".metrics_listen"))
        }
        deployment.write_config(
            "restored.toml", {**overrides, "cluster.data_directory": "restored"}
        )
        for role in ("log", "controller"):
            for name in deployment.list_names(role):
                deployment.nodes[f"original-{name}"] = deployment.start_node(role, name)
        deployment.start_node("agent", "local")
        deployment.start_node("gateway", "edge")
        wait_until(
            lambda: deployment.run_command("ledger", is_checked=False).returncode == 0,
            "the original",
        )
        for role in ("log", "controller"):
            for name in deployment.list_names(role):
                deployment.start_node(role, name, config="restored.toml")
        wait_until(
            lambda: (
                deployment.run_command(
                    "ledger", "--config", "restored.toml", is_checked=False
                ).returncode
                < 2
            ),
            "the copy",
        )
        deployment.send_item_requests(100, item_id=2)
        time.sleep(4)
        foreign_count = export_item_ids(deployment, "--config", "restored.toml").count(2)
        deployment.run_command("run", "delete", 1, "--config", "restored.toml")
        time.sleep(3)
        actual = deployment.count_verdicts(1)
        print(
            deployment.run_command("report", "--run", 1, "--check", is_checked=False).stdout.split(
                "Verdicts"
            )[0]
        )
        print("problems of the original:", deployment.list_problems())
        return (
            actual == expected and foreign_count == 0,
            f"the original keeps {expected}, and the copy exports 0 later requests of the original",
            f"{actual}, and {foreign_count}",
        )


run_check(check_restore)

"""A deployment whose snapshot node follows production, so that the workers have its states."""

from collections.abc import Callable
from typing import Any

import tomli_w

from faults import workload
from faults.cluster import NODE_PORT, WorkloadCluster
from faults.deployment import Deployment
from faults.injection import Injector
from faults.machines import Machine, Node
from faults.workload import PRODUCTION_ADDRESS, SNAPSHOT_NAME

CONFIG_FILE_NAME = "snapshot.toml"
# After a crash, the change log continues only with a new generation.
MIN_GENERATION_INTERVAL_SECONDS = 10


def configure_follower(config: dict[str, Any]) -> None:
    config["database"] |= {
        "source_url": f"postgresql://shop@{PRODUCTION_ADDRESS}:{workload.DATABASE_PORT}/shop",
        "snapshot": {
            "method": "follow",
            "address": f"{workload.ALL_ADDRESSES[SNAPSHOT_NAME]}:{NODE_PORT}",
            "min_interval": f"{MIN_GENERATION_INTERVAL_SECONDS}s",
        },
    }
    for role, service in config["service"].items():
        service["command"][-2:] = ["faults.follow_service", role]


def start_follower(cluster: WorkloadCluster) -> None:
    """Prepares production for `follow_service`, and waits for the first generation."""
    cluster.run_sql(f"ALTER DATABASE shop SET {workload.PRODUCTION_PARAMETER} = on")
    cluster.run_sql("ALTER TABLE histories ADD COLUMN id bigserial")
    cluster.start_nodes("snapshot")
    cluster.query("snapshot list", bool)


class SnapshotNode(Node):
    def list_arguments(self) -> list[str]:
        return ["snapshot", "serve", "--config", CONFIG_FILE_NAME]


class FollowerDeployment(Deployment):
    def extend_deployment(self, config: dict[str, Any]) -> None:
        machine = self.machines[SNAPSHOT_NAME] = Machine(self.host, SNAPSHOT_NAME, 0)
        node = SnapshotNode(machine, self.program, "snapshot")
        self.nodes["snapshot"] = {SNAPSHOT_NAME: node}
        configure_follower(config)
        # With a `data_directory` of its own, the workers get its files only over the network.
        node_config = config | {"cluster": config["cluster"] | {"data_directory": str(node.disk)}}
        (self.host.directory / CONFIG_FILE_NAME).write_text(tomli_w.dumps(node_config))

    def create_snapshot(self) -> None:
        start_follower(self)


class SnapshotInjector(Injector):
    def partition_from_production(self) -> None:
        with (
            self.record_fault("partition_production", *self.nodes),
            self.cut_links([("production", SNAPSHOT_NAME)]),
        ):
            self.hold_fault()

    def kill_database(self) -> None:
        with self.record_fault("kill_follower_database", *self.nodes):
            self.choose_node().kill_descendant("postgres", self.random)

    def list_first_faults(self) -> list[Callable[[], None]]:
        return [self.pause_node, self.partition_node, self.kill_node]

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            *self.list_first_faults(),
            self.pause_node_for_long,
            self.partition_node_one_way,
            self.partition_node_for_long,
            self.partition_from_production,
            self.kill_database,
        ]

    def wait_for_recovery(self) -> None:
        self.hold_fault(MIN_GENERATION_INTERVAL_SECONDS)

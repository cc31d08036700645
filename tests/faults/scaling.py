"""Adds shards, and adds and removes log nodes and workers, with a fault during each operation."""

import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from harness.cluster import wait_until

from faults.cluster import SHARD_COUNT
from faults.deployment import SPARE_OPTIONS
from faults.injection import Injector, LogInjector, WorkerInjector
from faults.machines import Node, clear_directory

# A split takes about this long once its shard's replicas have started.
SPLIT_SECONDS = 0.8


@contextmanager
def interrupt_command(injector: Injector, arguments: str) -> Iterator[subprocess.Popen[str]]:
    """Runs a `shadowtee` command in the background, and kills it at the end of the block."""
    deployment = injector.deployment
    process = deployment.host.start("scaling", deployment.program, *arguments.split())
    yield process
    process.kill()
    process.wait()


class LogScaler(LogInjector):
    def choose_interruption(self, node: Node, is_partition: bool) -> Callable[[], None]:
        """Returns a fault that starts at once, without a query of the cluster."""
        if is_partition:
            direction = self.random.choice(["both", "inbound", "outbound"])
            return partial(self.partition_node, direction, node=node)
        faults: list[Callable[[], None]] = [partial(self.kill_node, node), self.kill_majority]
        return self.random.choice([*faults, self.kill_all_nodes, self.reboot_all_machines])

    def split_shard(self, parent_index: int, is_partition: bool) -> None:
        """The command is killed too, so the log must complete the split by itself."""
        self.wait_for_replicas()
        leader = self.deployment.nodes["log"][self.read_shards()[parent_index]["leader"]]
        inject = self.choose_interruption(leader, is_partition)
        child_index = self.deployment.shard_count
        with (
            self.record_fault("split_shard", leader),
            interrupt_command(self, f"shard split --shard-count {child_index + 1}"),
        ):
            paths = [node.disk / f"shard-{child_index}-index" for node in self.nodes]
            wait_until("a planned split", lambda: any(path.exists() for path in paths), 0.01)
            self.hold_fault(self.random.uniform(0.001, SPLIT_SECONDS))
            inject()
        self.deployment.shard_count += 1
        wait_until("the split to finish", lambda: len(self.read_shards()) == child_index + 1)

    def double_shards(self) -> None:
        first_partition_index = self.random.randrange(2)
        for parent_index in range(SHARD_COUNT):
            self.split_shard(parent_index, parent_index % 2 == first_partition_index)

    def drain_node(self, drained: Node, is_partition: bool) -> None:
        arguments = f"shard rebalance --drain {drained.name} {' '.join(SPARE_OPTIONS)}"
        node = self.random.choice([*self.nodes, self.deployment.spare_nodes["log"]])
        inject = self.choose_interruption(node, is_partition)
        with self.record_fault("drain_node", drained):
            with interrupt_command(self, arguments):
                self.hold_fault(self.random.uniform(0.2, 2))
                inject()
            self.deployment.repeat_command(arguments)

    def replace_node(self) -> None:
        """Moves one node's replicas to the spare node, and back."""
        self.wait_for_replicas()
        spare = self.deployment.spare_nodes["log"]
        spare.start()
        is_partition = self.random.random() < 0.5
        self.drain_node(self.random.choice(self.nodes), is_partition)
        self.drain_node(spare, not is_partition)
        spare.stop()
        clear_directory(spare.disk)

    def list_first_faults(self) -> list[Callable[[], None]]:
        return [*super().list_first_faults(), self.double_shards]

    def list_faults(self) -> list[Callable[[], None]]:
        return [*super().list_faults(), self.replace_node]


class WorkerScaler(WorkerInjector):
    def add_and_remove_worker(self) -> None:
        """Another worker fails while the spare one takes over partitions."""
        spare = self.deployment.spare_nodes["worker"]

        def has_partitions() -> bool:
            workers = self.deployment.query("status")["workers"]
            workers = [item for item in workers if item["worker"]["name"] == spare.name]
            return any(item["is_alive"] and item["partitions"] for item in workers)

        with self.record_fault("add_worker", spare):
            spare.start()
            with self.stop_nodes("kill", self.choose_node()):
                wait_until("the spare worker to get a partition", has_partitions)
            self.partition_node()
            self.wait_for_recovery()
        with self.record_fault("remove_worker", spare):
            spare.stop()

    def list_faults(self) -> list[Callable[[], None]]:
        return [*super().list_faults(), self.add_and_remove_worker]

"""The faults. Each role has a seeded schedule of its own, and all schedules run concurrently."""

import itertools
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from harness.cluster import wait_until
from harness.host import show_progress

from faults.cluster import list_hosts
from faults.deployment import (
    CLOSING_LAG_SECONDS,
    MAX_UPTIME_OFFSET_SECONDS,
    PRODUCER_TIMEOUT_SECONDS,
    Deployment,
)
from faults.machines import Node, clear_directory, copy_directory

# Exceeds the timeouts after which a producer is fenced and a worker's partitions move.
LONG_SECONDS = CLOSING_LAG_SECONDS + PRODUCER_TIMEOUT_SECONDS + 2
CLOCK_STEPS_SECONDS = [-86_400, -3600, -30, 30, 3600, 86_400]


@dataclass
class Fault:
    """Times are monotonic seconds."""

    kind: str
    # Each as `ROLE/NAME`.
    nodes: list[str]
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = float("inf")


class Injector:
    """Injects one fault at a time into the nodes of `role`. Each method also repairs its fault."""

    def __init__(self, deployment: Deployment, role: str, faults: list[Fault]) -> None:
        self.deployment, self.role, self.faults = deployment, role, faults
        self.random = random.Random(f"{deployment.seed} {role}")
        self.nodes = deployment.list_nodes(role)

    @contextmanager
    def record_fault(self, kind: str, *nodes: Node) -> Iterator[None]:
        fault = Fault(kind, [node.label for node in nodes])
        self.faults.append(fault)
        show_progress(f"{time.strftime('%T')} fault {len(self.faults)}: {kind} {fault.nodes}")
        yield
        fault.end_time = time.monotonic()

    def choose_node(self) -> Node:
        return self.random.choice(self.nodes)

    def hold_fault(self, seconds: float | None = None) -> None:
        time.sleep(seconds or self.random.uniform(0.5, 4))

    @contextmanager
    def stop_nodes(self, kind: str, *nodes: Node) -> Iterator[None]:
        with self.record_fault(kind, *nodes):
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            for node in nodes:
                node.stop()
            yield
            for node in nodes:
                node.start()

    @contextmanager
    def cut_links(self, links: list[tuple[str, str]]) -> Iterator[None]:
        """Drops the packets of each link, which is a sender and a receiver."""
        receivers = {receiver: self.deployment.machines[receiver] for _, receiver in links}
        for name, machine in receivers.items():
            machine.block_packets(self.role, [link[0] for link in links if link[1] == name])
        yield
        for machine in receivers.values():
            machine.unblock_packets(self.role)

    def kill_node(self, node: Node | None = None) -> None:
        with self.stop_nodes("kill", node or self.choose_node()):
            self.hold_fault()

    def kill_all_nodes(self) -> None:
        with self.stop_nodes("kill_all", *self.nodes):
            self.hold_fault()

    def pause_node(self, node: Node | None = None, seconds: float | None = None) -> None:
        node = node or self.choose_node()
        with self.record_fault("pause", node):
            node.send_signal(signal.SIGSTOP)
            self.hold_fault(seconds)
            node.send_signal(signal.SIGCONT)

    def pause_node_for_long(self) -> None:
        self.pause_node(seconds=LONG_SECONDS)

    def partition_node(
        self, direction: str = "both", seconds: float | None = None, node: Node | None = None
    ) -> None:
        node = node or self.choose_node()
        # The path from a user to production is not shadowtee's, so it is never cut.
        peers = [name for name in self.deployment.machines if name != node.name]
        links = [(peer, node.name) for peer in peers if direction != "outbound"]
        links += [(node.name, peer) for peer in peers if direction != "inbound"]
        with self.record_fault(f"partition_{direction}", node), self.cut_links(links):
            self.hold_fault(seconds)

    def partition_node_one_way(self) -> None:
        self.partition_node(self.random.choice(["inbound", "outbound"]))

    def partition_node_for_long(self) -> None:
        self.partition_node(seconds=LONG_SECONDS)

    def fill_disk(self) -> None:
        node = self.choose_node()
        with self.record_fault("full_disk", node):
            node.fill_disk()
            self.hold_fault(4)
            node.free_disk()

    def step_clock(self) -> None:
        """The step is not undone."""
        node = self.choose_node()
        with self.record_fault("clock_step", node):
            node.machine.set_wall_clock(self.random.choice(CLOCK_STEPS_SECONDS))

    def choose_node_to_erase(self) -> Node:
        return self.choose_node()

    def empty_disk(self) -> None:
        node = self.choose_node_to_erase()
        with self.stop_nodes("empty_disk", node):
            clear_directory(node.disk)

    def restore_old_disk(self) -> None:
        node = self.choose_node_to_erase()
        backup = self.deployment.host.directory / "backups" / self.role
        with node.freeze():
            # A worker's databases keep running, so their files may vanish during the copy.
            copy_directory(node.disk, backup, allows_errors=self.role == "worker")
        self.hold_fault(2)
        with self.stop_nodes("old_disk", node):
            clear_directory(node.disk)
            copy_directory(backup, node.disk)
            if self.role != "agent" and self.random.random() < 0.5:
                self.reboot_machine(node)
        shutil.rmtree(backup)

    def reboot_machine(self, node: Node) -> None:
        node.machine.reboot(self.random.randrange(MAX_UPTIME_OFFSET_SECONDS))

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            self.kill_node,
            self.pause_node,
            self.partition_node,
            self.partition_node_one_way,
            self.fill_disk,
            self.step_clock,
            self.empty_disk,
            self.restore_old_disk,
        ]

    def list_first_faults(self) -> list[Callable[[], None]]:
        """Returns the faults that even the shortest run includes."""
        return []

    def wait_for_recovery(self) -> None:
        time.sleep(self.random.uniform(1, 3))

    def run_schedule(self, is_finished: Callable[[], bool]) -> None:
        faults = self.list_faults()
        rounds = (self.random.sample(faults, len(faults)) for _ in itertools.count())
        other_faults = itertools.takewhile(
            lambda _: not is_finished(), itertools.chain.from_iterable(rounds)
        )
        for inject in itertools.chain(self.list_first_faults(), other_faults):
            inject()
            self.wait_for_recovery()


class ReplicaInjector(Injector):
    """For the roles that run Raft groups."""

    list_command: str

    def count_groups(self) -> int:
        return 1

    def find_leader(self) -> Node:
        raise NotImplementedError

    def choose_node(self) -> Node:
        is_leader, node = self.random.random() < 0.6, super().choose_node()
        return self.find_leader() if is_leader else node

    def is_caught_up(self) -> bool:
        listing = self.deployment.query(self.list_command)
        replicas = list(itertools.chain.from_iterable(listing["replicas"].values()))
        return len(replicas) == self.count_groups() * len(self.nodes) and all(
            replica["phase"] == "active" and replica["missing_entry_count"] == 0
            for replica in replicas
        )

    def wait_for_replicas(self) -> None:
        """A group tolerates the loss of one replica's data at a time."""
        wait_until(f"every {self.role} replica to catch up", self.is_caught_up)

    def choose_node_to_erase(self) -> Node:
        self.wait_for_replicas()
        return self.choose_node()

    def list_peer_links(self, node: Node) -> list[tuple[str, str]]:
        links = itertools.permutations(list_hosts(self.role), 2)
        return [(sender, receiver) for sender, receiver in links if node.name in (sender, receiver)]

    def isolate_leader(self) -> None:
        """Its clients still reach it, and it must acknowledge nothing."""
        leader = self.find_leader()
        with (
            self.record_fault("isolate_leader", leader),
            self.cut_links(self.list_peer_links(leader)),
        ):
            self.hold_fault(4)

    def kill_majority(self) -> None:
        with self.stop_nodes("kill_majority", *self.random.sample(self.nodes, 2)):
            self.hold_fault()

    def reboot_all_machines(self) -> None:
        with self.stop_nodes("reboot_all", *self.nodes):
            for node in self.nodes:
                self.reboot_machine(node)

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            *super().list_faults(),
            self.isolate_leader,
            self.kill_majority,
            self.kill_all_nodes,
            self.reboot_all_machines,
        ]


class ControllerInjector(ReplicaInjector):
    list_command = "controller list"

    def find_leader(self) -> Node:
        return self.deployment.nodes["controller"][self.deployment.query("status")["controller"]]


class LogInjector(ReplicaInjector):
    list_command = "shard list"

    def count_groups(self) -> int:
        return self.deployment.shard_count

    def read_shards(self) -> list[dict[str, Any]]:
        def read_complete_list() -> list[dict[str, Any]]:
            shards = self.deployment.query("status")["shards"]
            return shards if all(shards) else []

        return wait_until("a leader for every shard", read_complete_list)

    def find_leader(self) -> Node:
        return self.deployment.nodes["log"][self.random.choice(self.read_shards())["leader"]]

    def corrupt_disk(self) -> None:
        node = self.choose_node_to_erase()
        with self.stop_nodes("corrupt_disk", node):
            paths = [path for path in sorted(node.disk.rglob("*")) if path.is_file()]
            [path] = self.random.choices(paths, [path.stat().st_size for path in paths])
            with path.open("r+b") as file:
                file.seek(int(self.random.random() * path.stat().st_size))
                file.write(self.random.randbytes(64))

    def erase_acknowledger(self) -> None:
        """Leaves recent entries on the leader alone, and then cuts the leader off.

        One follower misses the entries. The other acknowledges them and returns with an empty disk.
        The two are a majority, and must not elect a leader.
        """
        self.wait_for_replicas()
        leader = self.find_leader()
        erased, lagging = [node for node in self.nodes if node is not leader]
        with self.record_fault("erase_acknowledger", erased):
            with self.cut_links(self.list_peer_links(lagging)):
                self.hold_fault(1.5)
                leader.send_signal(signal.SIGSTOP)
                erased.stop()
                clear_directory(erased.disk)
            erased.start()
            self.hold_fault(4)
            leader.send_signal(signal.SIGCONT)

    def fill_all_disks(self) -> None:
        with self.record_fault("full_disks", *self.nodes):
            for node in self.nodes:
                node.fill_disk()
            self.hold_fault(4)
            for node in self.nodes:
                node.free_disk()

    def list_first_faults(self) -> list[Callable[[], None]]:
        return [self.isolate_leader, self.erase_acknowledger]

    def list_faults(self) -> list[Callable[[], None]]:
        own_faults = [self.corrupt_disk, self.erase_acknowledger, self.fill_all_disks]
        return [*super().list_faults(), *own_faults]

    def wait_for_recovery(self) -> None:
        super().wait_for_recovery()
        self.read_shards()


class AgentInjector(Injector):
    """Also injects the faults of the gateways and the recorder, which share the agents' hosts."""

    def choose_proxy(self) -> Node:
        """Never edge-1, so that its count of copies has to be exact."""
        return self.random.choice(self.deployment.list_nodes("gateway", "recorder")[1:])

    def kill_proxy(self) -> None:
        with self.stop_nodes("kill", self.choose_proxy()):
            self.hold_fault()

    def pause_proxy(self) -> None:
        self.pause_node(self.choose_proxy(), seconds=1)

    def overflow_ring(self) -> None:
        self.pause_node(self.deployment.nodes["agent"]["edge-1"], LONG_SECONDS)

    def lose_gateway_host(self) -> None:
        """Always edge-3, so that the other gateways' counts have no derived term."""
        nodes = [self.deployment.nodes[role]["edge-3"] for role in ("agent", "gateway")]
        with self.stop_nodes("lost_host", *nodes):
            clear_directory(nodes[0].disk)
            self.reboot_machine(nodes[0])
            self.hold_fault()

    def list_first_faults(self) -> list[Callable[[], None]]:
        return [self.lose_gateway_host, self.overflow_ring]

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            *super().list_faults(),
            *self.list_first_faults(),
            self.kill_all_nodes,
            self.partition_node_for_long,
            self.kill_proxy,
            self.pause_proxy,
        ]


class WorkerInjector(Injector):
    def choose_node(self) -> Node:
        """Returns a worker that has partitions, if there is one."""
        workers = self.deployment.query("status")["workers"]
        names = {worker["worker"]["name"] for worker in workers if worker["partitions"]}
        nodes = self.random.sample(self.nodes, len(self.nodes))
        return max(nodes, key=lambda node: node.name in names)

    def kill_database(self) -> None:
        node = self.choose_node()
        with self.record_fault("kill_shadow_database", node):
            node.kill_descendant("postgres", self.random)

    def list_first_faults(self) -> list[Callable[[], None]]:
        return [self.pause_node_for_long, self.step_clock]

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            *super().list_faults(),
            self.kill_all_nodes,
            self.kill_database,
            self.pause_node_for_long,
            self.partition_node_for_long,
        ]

    def wait_for_recovery(self) -> None:
        super().wait_for_recovery()
        wait_until("every partition to be replayed", self.deployment.is_replaying, interval=1)
        time.sleep(5)

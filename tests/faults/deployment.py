"""A cluster whose nodes run on simulated machines."""

import random
from pathlib import Path

from host import Host

from faults.cluster import Cluster, build_config, list_hosts, write_config
from faults.machines import Machine, Node, create_network
from faults.workload import ADDRESSES

CLOSING_LAG_SECONDS = 5
PRODUCER_TIMEOUT_SECONDS = 4
MAX_UPTIME_OFFSET_SECONDS = 1_000_000


class Deployment(Cluster):
    def __init__(self, host: Host, program: Path, rate: int, seed: int) -> None:
        create_network(host)
        generator = random.Random(seed)
        self.machines = {
            name: Machine(host, name, generator.randrange(MAX_UPTIME_OFFSET_SECONDS))
            for name in ADDRESSES
        }
        self.nodes = {
            role: {name: Node(self.machines[name], program, role) for name in list_hosts(role)}
            for role in ("log", "controller", "agent", "worker", "recorder", "gateway")
        }
        super().__init__(host, program, rate, seed)
        config = build_config(rate)
        # A few seconds of traffic, so that this ring fills while its agent is paused.
        config["gateway"]["edge-1"]["proxy"]["ring_bytes"] = max(64 << 10, rate * 700)
        config["storage"] = {
            "closing_lag": f"{CLOSING_LAG_SECONDS}s",
            "producer_timeout": f"{PRODUCER_TIMEOUT_SECONDS}s",
        }
        write_config(host, program, config)

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for role in roles or self.nodes for node in self.nodes[role].values()]

    def start_nodes(self, *roles: str) -> None:
        for node in self.list_nodes(*roles):
            node.start()

    def is_worker_running(self, name: str) -> bool:
        return self.nodes["worker"][name].process is not None

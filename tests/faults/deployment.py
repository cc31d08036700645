"""A cluster whose nodes run on simulated machines."""

import random
from pathlib import Path
from typing import Any

import tomli_w
from harness.host import Host

from faults.cluster import (
    NODE_PORT,
    SHARD_COUNT,
    WorkloadCluster,
    build_config,
    list_hosts,
    write_config,
)
from faults.machines import Machine, Node, create_network
from faults.workload import ADDRESSES, ALL_ADDRESSES, SPARE_NAMES

CLOSING_LAG_SECONDS = 5
PRODUCER_TIMEOUT_SECONDS = 4
MAX_UPTIME_OFFSET_SECONDS = 1_000_000
# Selects the configuration that also has the spare nodes.
SPARE_OPTIONS = ("--config", "spare.toml")


class Deployment(WorkloadCluster):
    def __init__(self, host: Host, program: Path, rate: int, seed: int) -> None:
        create_network(host)
        generator = random.Random(seed)
        self.machines = {
            name: Machine(host, name, generator.randrange(MAX_UPTIME_OFFSET_SECONDS))
            for name in [*ADDRESSES, *SPARE_NAMES.values()]
        }
        self.nodes = {
            role: {name: Node(self.machines[name], program, role) for name in list_hosts(role)}
            for role in ("log", "controller", "agent", "worker", "recorder", "gateway")
        }
        self.spare_nodes = {
            role: Node(self.machines[name], program, role, *SPARE_OPTIONS)
            for role, name in SPARE_NAMES.items()
        }
        self.shard_count = SHARD_COUNT
        super().__init__(host, program, rate, seed)
        config = build_config(rate)
        # A few seconds of traffic, so that this ring fills while its agent is paused.
        config["gateway"]["edge-1"]["proxy"]["ring_bytes"] = max(64 << 10, rate * 700)
        config["storage"] = {
            "closing_lag": f"{CLOSING_LAG_SECONDS}s",
            "producer_timeout": f"{PRODUCER_TIMEOUT_SECONDS}s",
            # Faults hit the copying and purging of spans, and the checks read both tiers.
            "tier_after": "5s",
        }
        self.extend_deployment(config)
        write_config(host, program, config)
        spare_address = f"{ALL_ADDRESSES[SPARE_NAMES['log']]}:{NODE_PORT}"
        config["log"][SPARE_NAMES["log"]] = {"address": spare_address}
        config["worker"][SPARE_NAMES["worker"]] = {}
        (host.directory / SPARE_OPTIONS[1]).write_text(tomli_w.dumps(config))

    def extend_deployment(self, config: dict[str, Any]) -> None:
        """Lets a subclass add nodes, and change `config` before it is written."""

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for role in roles or self.nodes for node in self.nodes[role].values()]

    def start_nodes(self, *roles: str) -> None:
        for node in self.list_nodes(*roles):
            node.start()

    def is_worker_running(self, name: str) -> bool:
        return self.nodes["worker"].get(name, self.spare_nodes["worker"]).process is not None

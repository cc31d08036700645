"""Which host has which role, and at what rates the scenario runs."""

from __future__ import annotations

import ipaddress
import json
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

TOPOLOGY_FILE = "fleet.json"


@dataclass(frozen=True)
class Ports:
    controller: int
    log: int
    gateway: int
    service: int


ECHO_PORTS = Ports(controller=7400, log=7401, gateway=8080, service=9000)
CHECKOUT_PORTS = Ports(controller=7410, log=7411, gateway=8081, service=9001)


@dataclass(frozen=True)
class Topology:
    """Two deployments share the gateway hosts: one shadows an echo service, and one the checkout.

    Each node is named after its host. `observer` runs the commands, the checkout's controller and
    traffic generator, and one more gateway, whose agent has another key.
    """

    bin_directory: str
    data_directory: str
    observer: str
    controllers: list[str]
    logs: list[str]
    workers: list[str]
    gateways: list[str]
    shard_count: int
    sandboxes_per_shard: int
    checkout_production: str | None
    checkout_logs: list[str]
    checkout_workers: list[str]
    checkout_shard_count: int
    checkout_partition_count: int
    checkout_rate: int
    peak_rate: int
    burst_rate: int
    phases: list[str]
    generator_cpus: list[int]

    @staticmethod
    def load(directory: Path) -> Topology:
        return Topology(**json.loads((directory / TOPOLOGY_FILE).read_text()))

    def save(self, directory: Path) -> None:
        (directory / TOPOLOGY_FILE).write_text(json.dumps(asdict(self)))

    def list_hosts(self) -> list[str]:
        hosts = [self.observer, *self.controllers, *self.logs, *self.workers, *self.gateways]
        if self.checkout_production:
            hosts += [self.checkout_production, *self.checkout_logs, *self.checkout_workers]
        return list(dict.fromkeys(hosts))

    def list_lost_gateways(self) -> list[str]:
        """Returns the 1% of the gateways that the `loss` phase kills."""
        return self.gateways[-max(1, len(self.gateways) // 100) :] if "loss" in self.phases else []

    def get_program(self, name: str) -> Path:
        return Path(self.bin_directory) / name


def get_listen_address(host: str, port: int) -> str:
    """Hosts that are loopback addresses share one machine, so each binds only its own."""
    with suppress(ValueError):
        if ipaddress.ip_address(host).is_loopback:
            return f"{host}:{port}"
    return f"0.0.0.0:{port}"

"""The hosts, nodes and times of one run. Every host reads the same plan."""

import json
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

GATEWAY_PORT = 7300
CONTROLLER_PORT, LOG_PORT, SNAPSHOT_PORT, METRICS_PORT = range(7400, 7404)
SERVICE_INTERPRETER = "/usr/bin/python3"
IDLE_TIMEOUT_SECONDS = 40
# The load has no faults at its start and its end.
WARMUP_SECONDS, RECOVERY_SECONDS = 25, 45
# After the live run, each of these replays its captures against a version without regressions.
REPLAYS = ["fixed", "repeated"]
RUNS = ["live", *REPLAYS]


@dataclass
class Fault:
    offset: float
    duration: float
    host: str
    role: str
    action: str
    peer: str = ""


@dataclass
class Plan:
    directory: str
    binary: str
    data_directory: str
    hosts: dict[str, str]
    """Maps each host's name, such as `log-1`, to its address."""
    seed: int
    duration: float
    session_rate: float
    snapshot_method: str
    faults: list[Fault] = field(default_factory=list)
    start_time: float = 0

    def list_hosts(self, role: str) -> list[str]:
        return [host for host in self.hosts if role in self.list_roles(host)]

    def list_roles(self, host: str) -> list[str]:
        """Returns the nodes on `host`. Each has the host's name."""
        kind, _, number = host.partition("-")
        return {
            "production": ["agent", "recorder"],
            "gateway": ["agent", "gateway"],
            "log": ["log", "controller"] if number in ("1", "2", "3") else ["log"],
            "worker": ["worker"],
            "snapshot": ["snapshot"],
            "observer": [],
        }[kind]

    def list_pending_faults(self, host: str, role: str) -> list[Fault]:
        faults = [fault for fault in self.faults if (fault.host, fault.role) == (host, role)]
        return [fault for fault in faults if self.start_time + fault.offset > time.time()]

    def sleep_until(self, offset: float) -> None:
        time.sleep(max(0, self.start_time + offset - time.time()))

    def build_command(self, host: str, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--config", f"{self.directory}/{host}.toml"]

    def run_command(
        self, host: str, *arguments: str, timeout: float = 60
    ) -> subprocess.CompletedProcess[str]:
        """Runs the product's command line. A timeout is returned as exit status 124."""
        command = ["timeout", str(timeout), *self.build_command(host, *arguments)]
        return subprocess.run(command, capture_output=True, text=True)


def read_plan(directory: Path, start_time: float = 0) -> Plan:
    fields = json.loads((directory / "plan.json").read_text())
    fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
    return Plan(**{**fields, "start_time": start_time})

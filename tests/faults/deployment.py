"""Production and its shadow, driven only through `shadowtee.toml` and the public commands."""

import json
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import tomli_w
from host import Host

from faults import workload
from faults.machines import Machine, Node, create_network
from faults.workload import ADDRESSES, GATEWAY_NAMES, PRODUCTION_ADDRESS, RECORDER_NAME

SOURCE_DIRECTORY = Path(__file__).resolve().parent
CLOSING_LAG_SECONDS = 5
PRODUCER_TIMEOUT_SECONDS = 4
RECOVERY_TIMEOUT_SECONDS = 120
MAX_UPTIME_OFFSET_SECONDS = 1_000_000
# The requests per second that one Python process of the service or of the clients handles.
PROCESS_RATE = 500
SHARD_COUNT = 2
SCHEMA = f"""
    CREATE TABLE histories (customer text PRIMARY KEY, history text, email text, writer text);
    INSERT INTO histories VALUES ('seed', '', '{workload.SENSITIVE_VALUES["email"]}', 'production')
"""

T = TypeVar("T")


def wait_until(condition: Callable[[], T | None], description: str, interval: float = 0.2) -> T:
    """Returns the first value of `condition` that is true."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {RECOVERY_TIMEOUT_SECONDS} s for {description}")
        time.sleep(interval)
    return value


def list_hosts(role: str) -> list[str]:
    if role == "agent":
        return [*GATEWAY_NAMES, RECORDER_NAME]
    prefix = {"gateway": "edge", "recorder": RECORDER_NAME}.get(role, role)
    return [name for name in ADDRESSES if name.startswith(prefix)]


def build_config(database_url: str, rate: int, sandboxes_per_shard: int) -> dict[str, Any]:
    def describe_proxy(name: str, upstream_port: int) -> dict[str, Any]:
        return {
            "listen": f"{ADDRESSES[name]}:{workload.PROXY_PORT}",
            "upstream": f"http://{PRODUCTION_ADDRESS}:{upstream_port}",
            "agent": name,
            "proxy": {"thread_count": 1},
        }

    def describe_service(role: str) -> dict[str, Any]:
        return {
            "command": [sys.executable, "-B", "-m", "faults.service", role],
            "environment": {"PYTHONPATH": str(SOURCE_DIRECTORY.parent)},
            "mounts": sorted({str(SOURCE_DIRECTORY), sys.prefix, sys.base_prefix} - {"/usr"}),
            "port": workload.SERVICE_PORT,
        }

    gateways = {name: describe_proxy(name, workload.SERVICE_PORT) for name in GATEWAY_NAMES}
    # A few seconds of traffic, so that this ring fills while its agent is paused.
    gateways["edge-1"]["proxy"]["ring_bytes"] = max(64 << 10, rate * 700)
    recorder = describe_proxy(RECORDER_NAME, workload.PROVIDER_PORT)
    return {
        "cluster": {"credentials_directory": "credentials", "shard_count": SHARD_COUNT},
        "capture": {"session_key": {"header": "x-customer-id"}},
        "storage": {
            "closing_lag": f"{CLOSING_LAG_SECONDS}s",
            "producer_timeout": f"{PRODUCER_TIMEOUT_SECONDS}s",
        },
        "database": {
            "source_url": database_url,
            "addresses": [f"{PRODUCTION_ADDRESS}:{workload.DATABASE_PORT}"],
        },
        "egress": {"origins": [f"http://{recorder['listen']}"]},
        "replay": {
            "candidate": "candidate",
            "control": "control",
            "call_window": "1s",
            "sandboxes_per_shard": sandboxes_per_shard,
        },
        "service": {role: describe_service(role) for role in ("candidate", "control")},
        "gateway": gateways,
        "recorder": {RECORDER_NAME: recorder},
        "agent": {name: {"idle_priority": False} for name in list_hosts("agent")},
        "worker": {name: {} for name in list_hosts("worker")},
        **{
            role: {name: {"address": f"{ADDRESSES[name]}:7400"} for name in list_hosts(role)}
            for role in ("log", "controller")
        },
    }


class Deployment:
    def __init__(self, host: Host, program: Path, rate: int, seed: int) -> None:
        self.host, self.program, self.rate, self.seed = host, program, rate, seed
        self.process_count = -(-rate // PROCESS_RATE)
        self.sandboxes_per_shard = max(1, rate // (SHARD_COUNT * PROCESS_RATE))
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
        self.database_url = host.start_postgres(workload.DATABASE_PORT, PRODUCTION_ADDRESS)

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for role in roles or self.nodes for node in self.nodes[role].values()]

    def run_sql(self, statement: str) -> str:
        options = ["--no-psqlrc", "--no-align", "--tuples-only", "--command", statement]
        return self.host.run("psql", *options, self.database_url)

    def run_command(self, arguments: str, timeout: float = RECOVERY_TIMEOUT_SECONDS) -> str | None:
        """Returns the command's stdout, or None if it reports an error or exceeds `timeout`."""
        command = [str(self.program), *arguments.split()]
        try:
            with (self.host.directory / "commands.log").open("a") as log:
                result = subprocess.run(
                    command,
                    cwd=self.host.directory,
                    stdout=subprocess.PIPE,
                    stderr=log,
                    text=True,
                    timeout=timeout,
                    check=False,
                )
        except subprocess.TimeoutExpired:
            return None
        return result.stdout if result.returncode in (0, 1) else None

    def query(self, command: str) -> Any:
        """Returns the JSON output of `command`, and retries while the cluster cannot answer."""
        return json.loads(
            wait_until(
                lambda: self.run_command(f"{command} --json", timeout=10),
                f"an answer to `shadowtee {command}`",
            )
        )

    def save_output(self, arguments: str, file_name: str) -> None:
        """Writes the command's stdout to `file_name`."""
        with (self.host.directory / file_name).open("w") as output:
            command = ["timeout", "300", str(self.program), *arguments.split()]
            if status := subprocess.call(command, cwd=self.host.directory, stdout=output):
                raise TimeoutError(f"`shadowtee {arguments}` exited with {status}")

    def is_replaying(self) -> bool:
        """Returns whether live workers are replaying every partition."""
        slot_ranges = {
            json.dumps(partition["assignment"]["slots"])
            for worker in self.query("status")["workers"]
            if worker["is_alive"] and self.nodes["worker"][worker["worker"]["name"]].process
            for partition in worker["partitions"]
            if partition["phase"] == "replaying"
        }
        return len(slot_ranges) == SHARD_COUNT * self.sandboxes_per_shard

    def start_module(self, module: str, *arguments: object, port: int | None = None) -> Any:
        command = [sys.executable, "-B", "-m", f"faults.{module}", *arguments]
        environment = {"PYTHONPATH": str(SOURCE_DIRECTORY.parent)}
        return self.host.start(module, *command, port=port, environment=environment)

    def start(self) -> None:
        config = build_config(self.database_url, self.rate, self.sandboxes_per_shard)
        (self.host.directory / "shadowtee.toml").write_text(tomli_w.dumps(config))
        shutil.copy(SOURCE_DIRECTORY / "policy.toml", self.host.directory)
        self.host.run(self.program, "init")
        for node in self.list_nodes("log", "controller"):
            node.start()
        self.run_sql(SCHEMA)
        for _ in range(self.process_count):
            self.start_module("service", "production")
        self.start_module("service", "production", port=workload.SERVICE_PORT)
        self.start_module("service", "provider", port=workload.PROVIDER_PORT)
        wait_until(lambda: self.run_command("apply") is not None, "`shadowtee apply`")
        for node in self.list_nodes("agent", "worker", "recorder", "gateway"):
            node.start()
        self.host.run(self.program, "snapshot", "create")
        self.host.run(self.program, "run", "start")
        wait_until(self.is_replaying, "the run to start")
        tee_count = len(list_hosts("agent"))
        wait_until(lambda: len(self.query("ledger")["producers"]) == tee_count, "the tees")

    def start_clients(self) -> list[subprocess.Popen[str]]:
        rate = self.rate // self.process_count
        return [self.start_module("clients", n, self.seed, rate) for n in range(self.process_count)]

"""A controller and three log nodes, with mutual TLS and fsync, to which the agent saves."""

import json
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from gateway.processes import SHADOWTEE, Cores, Process, run_process, wait_until

CONFIG = """
[cluster]
credentials_directory = "credentials"
[capture]
session_key = { header = "x-customer-id" }
[storage]
retention_bytes = "256 MiB"
[agent.local]
[controller.controller-1]
address = "127.0.0.1:7400"
[log]
log-1 = { address = "127.0.0.1:7401" }
log-2 = { address = "127.0.0.1:7402" }
log-3 = { address = "127.0.0.1:7403" }
"""
POLICY = """
[inbound."POST /carts/{cart_id}/checkout"]
keep = ["path.cart_id", "body.currency", "body.items[].menu_item_id", "body.items[].quantity",
        "body.items[].price_cents", "body.items[].category", "body.items[].size"]
"""
PARTITION_RULES = """
table inet partition {
  chain input { type filter hook input priority 0; tcp dport 7401-7403 drop; }
}
"""


@dataclass(frozen=True)
class Cluster:
    directory: Path
    log_nodes: list[Process]

    @property
    def agent_socket(self) -> Path:
        return self.directory / "data/agent/local/tee.sock"

    def build_command(self, *arguments: str) -> list[str | Path]:
        return [SHADOWTEE, *arguments, "--config", self.directory / "shadowtee.toml"]

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(self.build_command(*arguments), capture_output=True, check=False)

    def query(self, command: str) -> Any:
        """Returns the command's JSON output, or None while the cluster cannot answer."""
        return json.loads(self.run_command(command, "--json").stdout or "null")

    def read_saved_count(self) -> int:
        wait_until(lambda: self.query("ledger") is not None, "the ledger")
        return int(self.query("ledger")["cluster"]["saved"])

    @contextmanager
    def pause_log(self) -> Iterator[None]:
        for node in self.log_nodes:
            node.send_signal(signal.SIGSTOP)
        yield
        for node in self.log_nodes:
            node.send_signal(signal.SIGCONT)

    @contextmanager
    def cut_off_log(self) -> Iterator[None]:
        """Drops every packet to the log, inside the benchmark's own network namespace."""
        subprocess.run(["nft", "--file", "-"], input=PARTITION_RULES, text=True, check=True)
        yield
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)


@contextmanager
def run_cluster(directory: Path, cores: Cores) -> Iterator[Cluster]:
    (directory / "shadowtee.toml").write_text(CONFIG)
    (directory / "policy.toml").write_text(POLICY)
    subprocess.run([SHADOWTEE, "init", directory], check=True, stdout=subprocess.DEVNULL)
    cluster = Cluster(directory, [])
    with ExitStack() as stack:
        for name in ["controller-1", "log-1", "log-2", "log-3"]:
            role = name.partition("-")[0]
            command = cluster.build_command(role, "--name", name)
            node = stack.enter_context(run_process(command, cores.cluster, directory / "nodes.log"))
            if role == "log":
                cluster.log_nodes.append(node)
        wait_until(lambda: cluster.run_command("apply").returncode == 0, "`shadowtee apply`")
        yield cluster

"""A controller and three log nodes with mutual TLS and fsync, and a candidate that takes 1 s."""

import json
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from gateway.processes import HTTP_LOAD, SHADOWTEE, Process, run_process
from tests.harness.cluster import Cluster
from tests.harness.host import Host

CONFIG = f"""
[cluster]
credentials_directory = "credentials"
[capture]
session_key = {{ header = "x-customer-id" }}
[storage]
retention_bytes = "256 MiB"
[replay]
candidate = "slow"
[service.slow]
command = [{json.dumps(str(HTTP_LOAD))}, "serve", "127.0.0.1:9000", "--delay-ms", "1000"]
mounts = [{json.dumps(str(HTTP_LOAD))}]
port = 9000
[worker.local]
[agent.local]
[controller.controller-1]
address = "127.0.0.1:7400"
[log]
log-1 = {{ address = "127.0.0.1:7401" }}
log-2 = {{ address = "127.0.0.1:7402" }}
log-3 = {{ address = "127.0.0.1:7403" }}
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


class BenchmarkCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(Host(directory), SHADOWTEE)
        self.log_nodes: list[Process] = []

    @property
    def agent_socket(self) -> Path:
        return self.directory / "data/agent/local/tee.sock"

    def build_command(self, *arguments: str) -> list[str | Path]:
        return [SHADOWTEE, *arguments, "--config", self.directory / "shadowtee.toml"]

    def read_saved_count(self) -> int:
        return int(self.query("ledger")["cluster"]["saved"])

    def read_compared_count(self) -> int:
        return int(self.query("report")["ledger"]["compared"])

    def start_run(self) -> None:
        self.run_command("run start --control slow")

    def pause_log(self) -> None:
        for node in self.log_nodes:
            node.send_signal(signal.SIGSTOP)

    def cut_off_log(self) -> None:
        """Drops every packet to the log, inside the case's own network namespace."""
        subprocess.run(["nft", "--file", "-"], input=PARTITION_RULES, text=True, check=True)


@contextmanager
def run_cluster(directory: Path, cores: list[int]) -> Iterator[BenchmarkCluster]:
    cluster = BenchmarkCluster(directory)
    cluster.write_file("shadowtee.toml", CONFIG)
    cluster.write_file("policy.toml", POLICY)
    cluster.run_command("init")
    with ExitStack() as stack:
        for name in ["controller-1", "log-1", "log-2", "log-3"]:
            role = name.partition("-")[0]
            command = cluster.build_command(role, "--name", name)
            node = stack.enter_context(run_process(command, cores, directory / "output.log"))
            if role == "log":
                cluster.log_nodes.append(node)
        cluster.repeat_command("apply")
        yield cluster

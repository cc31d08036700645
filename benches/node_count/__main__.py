"""Runs many gateways, each with an agent, at one low total rate, and prints each size's costs.

The rate is the same at every size, so a figure that grows is a cost per host. The last line of
stdout is JSON. The exit status is 1 unless every request was saved and matched.
"""

import argparse
import http.client
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Sized
from functools import partial
from pathlib import Path
from typing import Any

from gateway.processes import HTTP_LOAD, SHADOWTEE, Process

from tests.harness.cluster import Cluster
from tests.harness.host import Host, find_free_port, show_progress

TOTAL_RATE = 600
QUERY_REPEAT_COUNT = 5
LOG_NODES = ["log-1", "log-2", "log-3"]


class ManyHostCluster(Cluster):
    def __init__(self, host: Host, arguments: argparse.Namespace, host_count: int) -> None:
        super().__init__(host, arguments.program.resolve())
        self.echo_program = arguments.echo.resolve()
        self.shard_count = arguments.shard_count
        self.gateway_ports = {f"edge-{index}": find_free_port() for index in range(host_count)}
        self.service_port, self.metrics_port, self.ui_port = (find_free_port() for _ in range(3))
        self.nodes: dict[str, dict[str, subprocess.Popen[str]]] = {}
        self.request_count = 0

    def format_config(self) -> str:
        echo_program = json.dumps(str(self.echo_program))
        text = f"""
            cluster = {{ credentials_directory = "credentials", shard_count = {self.shard_count} }}
            capture.session_key.header = "x-customer-id"
            replay = {{ candidate = "echo", control = "echo", call_window = "1s" }}
            worker.worker-1 = {{}}
            [service.echo]
            command = [{echo_program}, "serve", "127.0.0.1:{self.service_port}"]
            mounts = [{echo_program}]
            port = {self.service_port}
            environment.TOKIO_WORKER_THREADS = "1"
            [controller.controller-1]
            address = "127.0.0.1:{find_free_port()}"
            metrics_listen = "127.0.0.1:{self.metrics_port}"
            ui_listen = "127.0.0.1:{self.ui_port}"
        """
        for name in LOG_NODES:
            text += f'[log.{name}]\naddress = "127.0.0.1:{find_free_port()}"\n'
        for name, port in self.gateway_ports.items():
            text += f"""
                [agent.{name}]
                idle_priority = false
                [gateway.{name}]
                listen = "127.0.0.1:{port}"
                upstream = "http://127.0.0.1:{self.service_port}"
                agent = "{name}"
                proxy = {{ thread_count = 1, ring_bytes = "1 MiB" }}
            """
        return text

    def start_nodes(self, role: str, names: list[str]) -> None:
        for name in names:
            self.nodes.setdefault(role, {})[name] = self.start_node(role, name)

    def start_all(self) -> None:
        self.write_file("shadowtee.toml", self.format_config())
        self.write_file("policy.toml", '[inbound."POST /orders"]\n')
        self.run_command("init")
        address = f"127.0.0.1:{self.service_port}"
        self.host.start("echo", self.echo_program, "serve", address, port=self.service_port)
        self.start_nodes("log", LOG_NODES)
        self.start_nodes("controller", ["controller-1"])
        self.repeat_command("apply")
        self.start_nodes("worker", ["worker-1"])
        for role in ("agent", "gateway"):
            self.start_nodes(role, list(self.gateway_ports))
        self.run_command("run start")
        self.query("status", lambda status: not status["problems"])

    def restart_gateways(self) -> None:
        """Each restart leaves a finished producer in the ledger, as a deployment does."""
        for process in self.nodes["gateway"].values():
            process.terminate()
        for process in self.nodes["gateway"].values():
            process.wait()
        self.start_nodes("gateway", list(self.gateway_ports))

        def has_new_producers(ledger: Any) -> bool:
            states = [producer["state"] for producer in ledger["producers"].values()]
            return states.count("active") == len(self.gateway_ports)

        # An agent's heartbeat may still count the previous gateway.
        time.sleep(2)
        self.query("status", lambda status: not status["problems"])
        self.query("ledger", has_new_producers)

    def send_traffic(self, seconds: float) -> None:
        ports = self.gateway_ports.values()
        connections = [http.client.HTTPConnection("127.0.0.1", port) for port in ports]
        start_time = time.monotonic()
        indexes = range(round(seconds * TOTAL_RATE))
        for index, connection in zip(indexes, itertools.cycle(connections), strict=False):
            time.sleep(max(0, start_time + index / TOTAL_RATE - time.monotonic()))
            self.request_count += 1
            body = json.dumps({"order": self.request_count}).encode()
            headers = {"content-type": "application/json", "x-customer-id": f"c{index % 1000}"}
            connection.request("POST", "/orders", body, headers)
            if connection.getresponse().read() != body:
                raise RuntimeError(f"request {index} got a wrong response")
        for connection in connections:
            connection.close()

    def fetch_page(self, port: int, path: str) -> bytes:
        token = (self.directory / "credentials/ui-read.token").read_text().strip()
        headers = {"authorization": f"Bearer {token}"}
        request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return bytes(response.read())

    def average_by_role(self, read: Callable[[Process], float]) -> dict[str, float]:
        return {
            role: statistics.mean(read(Process(child.pid)) for child in children.values())
            for role, children in self.nodes.items()
        }


def count_descriptors(process: Process) -> int:
    return len(list(Path(f"/proc/{process.pid}/fd").iterdir()))


def time_query(query: Callable[[], Sized | None]) -> dict[str, float]:
    durations = []
    for _ in range(QUERY_REPEAT_COUNT):
        start_time = time.monotonic()
        byte_count = len(query() or "")
        durations.append(time.monotonic() - start_time)
    return {"ms": round(statistics.median(durations) * 1e3), "kib": round(byte_count / 1024)}


def measure_costs(cluster: ManyHostCluster, seconds: float) -> dict[str, Any]:
    def read_log_bytes() -> int:
        shards = cluster.query("status", lambda status: all(status["shards"]))["shards"]
        return sum(shard["stored_bytes"] for shard in shards)

    log_bytes, start_time = read_log_bytes(), time.monotonic()
    cpu_before = cluster.average_by_role(Process.read_cpu_seconds)
    cluster.send_traffic(seconds)
    cpu_after = cluster.average_by_role(Process.read_cpu_seconds)
    elapsed = time.monotonic() - start_time
    log_bytes = read_log_bytes() - log_bytes
    resident_mib = cluster.average_by_role(Process.read_resident_mib)
    descriptor_counts = cluster.average_by_role(count_descriptors)
    queries: dict[str, Callable[[], Sized | None]] = {
        name: partial(cluster.try_command, f"{name} --json")
        for name in ("status", "ledger", "report")
    }
    queries["/metrics"] = partial(cluster.fetch_page, cluster.metrics_port, "/metrics")
    for path in ("/nodes", "/runs/1"):
        queries[path] = partial(cluster.fetch_page, cluster.ui_port, path)
    return {
        "per_process": {
            role: {
                "cpu_ms_per_second": round((cpu_after[role] - cpu_before[role]) / elapsed * 1e3, 1),
                "resident_mib": round(resident_mib[role]),
                "descriptor_count": round(descriptor_counts[role]),
            }
            for role in cluster.nodes
        },
        "log_kib_per_second": round(log_bytes / elapsed / 1024),
        "queries": {name: time_query(query) for name, query in queries.items()},
    }


def measure_size(arguments: argparse.Namespace, host_count: int) -> dict[str, Any]:
    with (
        tempfile.TemporaryDirectory(prefix="node-count-") as directory,
        Host(Path(directory)) as host,
    ):
        cluster = ManyHostCluster(host, arguments, host_count)
        cluster.start_all()
        for _ in range(arguments.restart_count):
            cluster.restart_gateways()
        cluster.send_traffic(3)
        figures = measure_costs(cluster, arguments.seconds)

        def is_settled(report: Any) -> bool:
            ledger = report["ledger"]
            settled_count = ledger["compared"] + sum(ledger["dropped"].values())
            return bool(settled_count >= cluster.request_count)

        report = cluster.query("report", is_settled)
        figures |= {"verdicts": report["verdicts"], "dropped": report["ledger"]["dropped"]}
        return figures | {"request_count": cluster.request_count}


def main() -> int:
    parser = argparse.ArgumentParser(prog="node_count", description=__doc__)
    parser.add_argument("--program", type=Path, default=SHADOWTEE)
    parser.add_argument("--echo", type=Path, default=HTTP_LOAD, help="the `http_load` example")
    parser.add_argument("--host-counts", type=int, nargs="+", default=[10, 100, 300])
    parser.add_argument("--shard-count", type=int, default=16)
    parser.add_argument("--restart-count", type=int, default=0, help="of every gateway, first")
    parser.add_argument("--seconds", type=float, default=15)
    arguments = parser.parse_args()
    results = {}
    for host_count in arguments.host_counts:
        results[host_count] = measure_size(arguments, host_count)
        show_progress(f"{host_count} hosts: {json.dumps(results[host_count])}")
    print(json.dumps(results))
    return int(any(it["verdicts"]["match"] != it["request_count"] for it in results.values()))


if __name__ == "__main__":
    sys.exit(main())

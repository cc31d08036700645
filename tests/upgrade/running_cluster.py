"""Upgrades the nodes of an earlier release as documented, during traffic and a live run."""

import http.client
import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.cluster import wait_until

from .nodes import Nodes, Release, check_equal

SERVICE_PATH = Path(__file__).parents[2] / "crates/shadowtee/tests/replay/service.py"
PYTHON = "/usr/bin/python3"
LOG_NODES = ["log-1", "log-2", "log-3"]
CONTROLLERS = ["controller-1", "controller-2", "controller-3"]
WORKERS = ["worker-1", "worker-2"]
AGENTS = ["agent-1", "agent-2"]
GATEWAY_PORTS = {"gateway-1": 7301, "gateway-2": 7302}
CLIENT_COUNT = 8
REQUEST_INTERVAL_SECONDS = 0.04
SESSION_LENGTH = 20
STEP_REQUEST_COUNT = 600

CONFIG = """
cluster = {{ credentials_directory = "credentials" }}
capture = {{ session_key.cookie = "sid", allow_swap = true }}
egress.origins = ["http://127.0.0.1:7400"]
replay = {{ candidate = "v1", control = "v1", call_window = "2s" }}
log.log-1.address = "127.0.0.1:7101"
log.log-2.address = "127.0.0.1:7102"
log.log-3.address = "127.0.0.1:7103"
controller.controller-1.address = "127.0.0.1:7201"
controller.controller-2.address = "127.0.0.1:7202"
controller.controller-3.address = "127.0.0.1:7203"
worker = {{ worker-1 = {{}}, worker-2 = {{}} }}
agent = {{ agent-1.idle_priority = false, agent-2.idle_priority = false }}
[gateway]
gateway-1 = {{ listen = "127.0.0.1:7301", upstream = "http://127.0.0.1:7001", agent = "agent-1" }}
gateway-2 = {{ listen = "127.0.0.1:7302", upstream = "http://127.0.0.1:7001", agent = "agent-2" }}
[recorder]
recorder-1 = {{ listen = "127.0.0.1:7400", upstream = "http://127.0.0.1:7002", agent = "agent-2" }}
[service.v1]
command = ["{python}", "{service}"]
mounts = ["{service}"]
port = 8080
environment = {{ LISTEN_ADDRESS = "127.0.0.1:8080", PROVIDER_URL = "http://127.0.0.1:7400" }}
[storage]
"""
POLICY = """
[shared]
keep = ["header.x-label", "path.action", "body.count", "body.lines.*"]
[inbound."POST /{action}"]
[outbound."POST /provider/message"]
"""


class Traffic:
    """Each client counts in a session, makes calls, and alternates between the open gateways."""

    def __init__(self) -> None:
        self.gateway_ports = list(GATEWAY_PORTS.values())
        self.request_counts = [0] * CLIENT_COUNT
        self.stop_event = threading.Event()
        executor = ThreadPoolExecutor(CLIENT_COUNT)
        self.clients = [executor.submit(self.run_client, index) for index in range(CLIENT_COUNT)]

    def run_client(self, index: int) -> None:
        while not self.stop_event.wait(REQUEST_INTERVAL_SECONDS):
            number, ports = self.request_counts[index], self.gateway_ports
            headers = {
                "content-type": "application/json",
                "cookie": f"sid=session-{index}-{number // SESSION_LENGTH}",
                "x-label": f"{index} {number}",
            }
            path = "/count" if number % 3 else "/relay"
            connection = http.client.HTTPConnection("127.0.0.1", ports[number % len(ports)])
            connection.request("POST", path, json.dumps({"lines": [{"count": number}]}), headers)
            response = connection.getresponse()
            response.read()
            connection.close()
            check_equal("a user's status", response.status, 200)
            self.request_counts[index] += 1

    def wait_for_requests(self) -> None:
        """Waits until every client has sent its share of `STEP_REQUEST_COUNT` more requests."""
        targets = [count + STEP_REQUEST_COUNT // CLIENT_COUNT for count in self.request_counts]

        def has_sent() -> bool:
            for client in filter(lambda client: client.done(), self.clients):
                client.result()
            return all(map(int.__ge__, self.request_counts, targets))

        wait_until("the clients have sent more requests", has_sent)


def start_cluster(nodes: Nodes, old: Release) -> None:
    service = shutil.copy(SERVICE_PATH, nodes.directory)
    old.config_path.write_text(CONFIG.format(python=PYTHON, service=service))
    (nodes.directory / "policy.toml").write_text(POLICY)
    old.read_output("init")
    for name, port in [("production", 7001), ("provider", 7002)]:
        environment = [f"LISTEN_ADDRESS=127.0.0.1:{port}", "PROVIDER_URL=http://127.0.0.1:7400"]
        nodes.start_process(name, ["env", *environment, PYTHON, str(service)])
    for name in [*LOG_NODES, *CONTROLLERS, *AGENTS, *WORKERS, "recorder-1", *GATEWAY_PORTS]:
        nodes.start_node(name, old)
    old.read_output("apply")
    old.read_output("run start")
    wait_for_health(old)


def wait_for_health(release: Release) -> None:
    wait_until("status has no problem", lambda: not release.read_json("status")["problems"])


def wait_for_replicas(release: Release, command: str) -> None:
    def are_voting() -> bool:
        replicas = release.read_json(command)["replicas"].values()
        return all(replica["phase"] == "active" for node in replicas for replica in node)

    wait_until("every replica votes", are_voting)


def check_refusal(release: Release) -> None:
    """Checks that the command line of `release` explains why it cannot use the running nodes."""
    has_ready = release.run_command("help ready").returncode == 0
    result = release.run_command("ready log --name log-1" if has_ready else "status")
    actual = (result.returncode, "protocol version" in result.stdout + result.stderr)
    check_equal(f"the refusal {result}", actual, (1, True))


def upgrade_nodes(nodes: Nodes, traffic: Traffic, old: Release, new: Release) -> None:
    traffic.wait_for_requests()
    wait_until("the old workers compare", lambda: old.read_json("report")["ledger"]["compared"] > 0)
    check_refusal(new)
    # The two others keep saving, and neither release may abort on the other's messages.
    nodes.replace_node("log-1", new)
    traffic.wait_for_requests()
    check_refusal(old)
    for name in [*LOG_NODES[1:], *CONTROLLERS, *AGENTS, *WORKERS]:
        print(f"Upgrading {name}", flush=True)
        nodes.replace_node(name, new)
    for command in ["shard list", "controller list"]:
        wait_for_replicas(new, command)
    traffic.wait_for_requests()
    # The new agents must be able to configure the old tees. gateway-2 and the recorder stay old.
    new.read_output("apply")
    print("Upgrading gateway-1", flush=True)
    traffic.gateway_ports = [GATEWAY_PORTS["gateway-2"]]
    traffic.wait_for_requests()
    nodes.replace_node("gateway-1", new)
    traffic.wait_for_requests()
    wait_for_health(new)
    traffic.gateway_ports = list(GATEWAY_PORTS.values())
    traffic.wait_for_requests()


def check_captures(release: Release, request_counts: list[int]) -> None:
    numbers: list[list[int]] = [[] for _ in request_counts]
    for capture in release.read_lines("capture export --inbound-only"):
        index, number = dict(capture["request"]["headers"])["x-label"].split()
        numbers[int(index)].append(int(number))
    for index, count in enumerate(request_counts):
        check_equal(
            f"the requests of client {index} that are lost",
            set(range(count)) - set(numbers[index]),
            set(),
        )
        check_equal(f"the order of client {index}", numbers[index], list(range(count)))


def check_running_cluster(old_program: Path, new_program: Path, directory: Path) -> dict[str, Any]:
    directory.mkdir()
    old = Release(old_program, directory / "shadowtee.toml")
    with Nodes(directory) as nodes:
        start_cluster(nodes, old)
        new = old.with_tiering(new_program)
        traffic, start_time = Traffic(), time.monotonic()
        try:
            upgrade_nodes(nodes, traffic, old, new)
        finally:
            traffic.stop_event.set()
        for client in traffic.clients:
            client.result()
        duration, request_count = time.monotonic() - start_time, sum(traffic.request_counts)
        check_captures(new, traffic.request_counts)
        new.read_output("run stop --wait")
        nodes.wait_for_objects(new.read_lines("capture export")[-1]["timestamp"])
        check_captures(new, traffic.request_counts)
        # It exits with 1 unless every ledger balances.
        new.read_output("ledger")
        report = new.read_json("report")
        nodes.check_processes()
    check_equal("the compared requests", report["ledger"]["compared"], request_count)
    check_equal("the mismatches", report["verdicts"]["mismatch"], 0)
    return {"requests": request_count, "seconds": round(duration), "verdicts": report["verdicts"]}

"""Shadows one service through shadowtee's public commands, as a user would."""

import json
import subprocess
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w
from host import Host, find_free_port, show_progress, stop_process

GATEWAY_COUNT = 3
ACTIONS = ["keep", "tokenize", "redact"]

# The regressions that change each request, by its `x-request-id`.
Truth = dict[str, list[str]]


@dataclass
class Service:
    """A running production service, and how to shadow it."""

    port: int
    # Each provider's port, by the port of the recorder that the service calls.
    provider_ports: dict[int, int]
    # The service's own part of shadowtee.toml.
    config: dict[str, Any]
    # What a user changes in the output of `policy suggest`, in the form of a policy.
    policy_review: dict[str, Any]
    # Takes the gateways' URLs and whether to send only a sample for `policy suggest`.
    send_traffic: Callable[[list[str], bool], Truth]
    regressions: set[str]


def format_address(port: int) -> str:
    return f"127.0.0.1:{port}"


def build_config(service: Service) -> dict[str, Any]:
    def describe_proxy(port: int, upstream_port: int, agent: str) -> dict[str, str]:
        upstream = f"http://{format_address(upstream_port)}"
        return {"listen": format_address(port), "upstream": upstream, "agent": agent}

    def describe_nodes(role: str, count: int) -> dict[str, Any]:
        return {f"{role}-{n}": {"address": format_address(find_free_port())} for n in range(count)}

    edges = [f"edge-{index}" for index in range(GATEWAY_COUNT)]
    recorders = {
        f"recorder-{port}": describe_proxy(port, provider_port, "service")
        for port, provider_port in service.provider_ports.items()
    }
    return service.config | {
        "gateway": {name: describe_proxy(find_free_port(), service.port, name) for name in edges},
        "recorder": recorders,
        "agent": {name: {"idle_priority": False} for name in [*edges, "service"]},
        "egress": {"origins": [f"http://{recorder['listen']}" for recorder in recorders.values()]},
        "log": describe_nodes("log", 3),
        "controller": describe_nodes("controller", 1),
        "worker": {"worker-0": {}, "worker-1": {}},
    }


def apply_review(policy: dict[str, Any], review: dict[str, Any]) -> None:
    """Give each selector in `review` the action that it has there."""
    for key, value in review.items():
        if key in ACTIONS or key == "redact_as":
            for action in policy.keys() & ACTIONS:
                policy[action] = [selector for selector in policy[action] if selector not in value]
            policy[key] = policy.get(key, []) + value if key in ACTIONS else value
        else:
            apply_review(policy.setdefault(key, {}), value)


class Cluster:
    """The nodes that shadow `service`."""

    def __init__(self, host: Host, program: Path, service: Service) -> None:
        self.host, self.program, self.service = host, program, service
        self.config = build_config(service)
        self.gateway_urls = [f"http://{node['listen']}" for node in self.config["gateway"].values()]
        self.write_file("shadowtee.toml", tomli_w.dumps(self.config))

    def write_file(self, name: str, text: str) -> None:
        (self.host.directory / name).write_text(text)

    def run_command(self, arguments: str) -> str:
        return self.host.run(self.program, *arguments.split())

    def create_policy(self) -> None:
        """Draft the policy from a sample of live traffic and the database, and review it."""
        socket_path = self.host.directory / "sample.sock"
        agents = {name: {"socket": str(socket_path)} for name in self.config["agent"]}
        self.write_file("sample.toml", tomli_w.dumps(self.config | {"agent": agents}))
        sources = [
            "--database",
            "--live-socket",
            socket_path,
            "--duration=20s",
            "--sample-size=5000",
        ]
        command = [self.program, "policy", "suggest", *sources]
        sampler = self.host.start("suggest", *command, stdout=subprocess.PIPE)
        proxies = [
            self.host.start(
                name,
                *(self.program, role, "--config=sample.toml", "--name", name),
                port=int(node["listen"].split(":")[1]),
            )
            for role in ("gateway", "recorder")
            for name, node in self.config[role].items()
        ]
        self.service.send_traffic(self.gateway_urls, True)
        draft = sampler.communicate()[0]
        if sampler.returncode != 0:
            raise RuntimeError(f"policy suggest failed: see {self.host.directory}/suggest.log")
        for proxy in proxies:
            stop_process(proxy)
        self.write_file("draft.toml", draft)
        policy = tomllib.loads(draft)
        apply_review(policy, self.service.policy_review)
        self.write_file("policy.toml", tomli_w.dumps(policy))

    def shadow_traffic(self) -> tuple[Truth, list[dict[str, Any]]]:
        """Return the generator's truth, and the verdict lines of a live run over its traffic."""
        self.run_command("key generate masking.key")
        show_progress("  drafting the policy")
        self.create_policy()
        show_progress("  starting the cluster")
        nodes = self.host.start("up", self.program, "up", "--json", stdout=subprocess.PIPE)
        if not nodes.stdout.readline():
            raise RuntimeError((self.host.directory / "up.log").read_text())
        show_progress("  sending traffic")
        truth = self.service.send_traffic(self.gateway_urls, False)
        self.write_file("truth.json", json.dumps(truth))
        show_progress(f"  waiting for the verdicts on {len(truth)} requests")
        self.run_command("run stop --wait")
        self.write_file("report.txt", self.run_command("report"))
        self.write_file("calibration.txt", self.run_command("report --calibration"))
        self.write_file("report.html", self.run_command("report --format html"))
        lines = self.run_command("report --format jsonl")
        self.write_file("verdicts.jsonl", lines)
        return truth, [json.loads(line) for line in lines.rstrip("\n").split("\n") if line]

"""Shadows one service through shadowtee's public commands, as a user would."""

import json
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import tomli_w
from harness.cluster import Cluster, write_fixed_key
from harness.host import Host, find_free_port, show_progress, stop_process
from scoring import Miss, RegressionFields, Score, Truth, VerdictLine

GATEWAY_COUNT = 3
ACTIONS = ["keep", "tokenize", "redact"]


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
    regressions: RegressionFields
    # The `[service.NAME]` that behaves as production's `v1` does. `v2` has the regressions.
    unchanged_candidate: str = "v1"
    # A policy to use in place of the reviewed draft.
    policy: dict[str, Any] | None = None
    # The route on which `v2` has a data race.
    racy_route: str | None = None
    # Values that no stored data may contain.
    personal_values: Sequence[str] = ()


def format_address(port: int) -> str:
    return f"127.0.0.1:{port}"


def build_config(service: Service, gateway_count: int) -> dict[str, Any]:
    def describe_proxy(port: int, upstream_port: int, agent: str) -> dict[str, str]:
        upstream = f"http://{format_address(upstream_port)}"
        return {"listen": format_address(port), "upstream": upstream, "agent": agent}

    def describe_nodes(role: str, count: int) -> dict[str, Any]:
        return {f"{role}-{n}": {"address": format_address(find_free_port())} for n in range(count)}

    edges = [f"edge-{index}" for index in range(gateway_count)]
    recorders = {
        f"recorder-{port}": describe_proxy(port, provider_port, "service")
        for port, provider_port in service.provider_ports.items()
    }
    origins = [f"http://{recorder['listen']}" for recorder in recorders.values()]
    return service.config | {
        "gateway": {name: describe_proxy(find_free_port(), service.port, name) for name in edges},
        "recorder": recorders,
        "agent": {name: {"idle_priority": False} for name in [*edges, "service"]},
        "egress": service.config.get("egress", {}) | {"origins": origins},
        "log": describe_nodes("log", 3),
        "controller": describe_nodes("controller", 1),
        "worker": {"worker-0": {}, "worker-1": {}},
    }


def merge_settings(config: dict[str, Any], settings: dict[str, Any]) -> None:
    for key, value in settings.items():
        if isinstance(value, dict):
            merge_settings(config.setdefault(key, {}), value)
        else:
            config[key] = value


def apply_review(policy: dict[str, Any], review: dict[str, Any]) -> None:
    """Give each selector in `review` the action that it has there."""
    for key, value in review.items():
        if key in ACTIONS or key == "redact_as":
            for action in policy.keys() & ACTIONS:
                policy[action] = [selector for selector in policy[action] if selector not in value]
            policy[key] = policy.get(key, []) + value if key in ACTIONS else value
        else:
            apply_review(policy.setdefault(key, {}), value)


class ServiceCluster(Cluster):
    """The nodes that shadow `service`."""

    def __init__(
        self, host: Host, program: Path, service: Service, gateway_count: int = GATEWAY_COUNT
    ) -> None:
        super().__init__(host, program)
        self.service = service
        self.config = build_config(service, gateway_count)
        self.gateway_urls = [f"http://{node['listen']}" for node in self.config["gateway"].values()]
        self.write_config()

    def write_config(self) -> None:
        self.write_file("shadowtee.toml", tomli_w.dumps(self.config))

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

    def start_nodes(self) -> int:
        """Start the cluster, and return the number of its live run of `replay.candidate`."""
        write_fixed_key(self.directory)
        if self.service.policy:
            self.write_file("policy.toml", tomli_w.dumps(self.service.policy))
        else:
            show_progress("  drafting the policy")
            self.create_policy()
        show_progress("  starting the cluster")
        self.start_all_nodes()
        return self.get_newest_run()

    def get_newest_run(self) -> int:
        return max(int(run["id"]) for run in self.read_json("run list"))

    def start_run(self, arguments: str) -> int:
        self.run_command(f"run start {arguments}")
        return self.get_newest_run()

    def wait_for_runs(self, run_numbers: Iterable[int], timeout_seconds: float) -> None:
        """Return when the runs have finished. After a timeout, their verdicts are incomplete."""
        deadline, remaining_runs = time.monotonic() + timeout_seconds, set(run_numbers)
        while remaining_runs:
            if time.monotonic() > deadline:
                show_progress(f"  runs {remaining_runs} did not finish in {timeout_seconds} s")
                return
            time.sleep(0.5)
            runs = self.read_json("run list")
            remaining_runs -= {run["id"] for run in runs if run["state"] == "finished"}

    def read_verdicts(self, run_number: int, name: str) -> Iterator[VerdictLine]:
        """Save the run's verdicts as `verdicts-NAME.jsonl`, and yield them."""
        arguments = f"report --run={run_number} --format=jsonl"
        path = self.save_output(arguments, f"verdicts-{name}.jsonl", timeout=None)
        with path.open("rb") as lines:
            yield from map(json.loads, lines)

    def score_verdicts(
        self, service_name: str, name: str, run_number: int, truth: Truth, *, is_regressed: bool
    ) -> tuple[Score, list[Miss]]:
        """Check the run's verdicts against `truth`, and save the misses as `misses-NAME.jsonl`."""
        if not is_regressed:
            truth = {request_id: item.remove_regressions() for request_id, item in truth.items()}
        score, fields = Score(), self.service.regressions if is_regressed else {}
        lines = self.read_verdicts(run_number, name)
        misses = score.add_service(service_name, fields, truth, lines)
        miss_lines = (f"{json.dumps(asdict(miss))}\n" for miss in misses)
        self.write_file(f"misses-{name}.jsonl", "".join(miss_lines))
        return score, misses

    def read_report(self, run_number: int, name: str) -> Any:
        """Save the run's report as `report-NAME.FORMAT`, and return its JSON."""
        for format_name in ("text", "html", "json"):
            text = self.run_command(f"report --run={run_number} --format={format_name}")
            self.write_file(f"report-{name}.{format_name}", text)
        return json.loads(text)

    def find_unmasked_values(self) -> list[str]:
        """Search the log and the data directory for the service's personal data."""
        if not self.service.personal_values:
            return []
        self.write_file("personal-values.txt", "\n".join(self.service.personal_values))
        try:
            self.run_command("scan --values personal-values.txt")
        except RuntimeError as error:
            return [str(error)]
        return []

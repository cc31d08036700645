"""Starts and stops the runs, sends the probes and the checkout sessions, and records results."""

import json
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

from fleet.configure import CHECKOUT_DATASET
from fleet.machine import Machine, retry_until
from fleet.probes import PROBE_ROUTE, send_customer_probes, send_sessions
from fleet.roles import Phases, start_echo_gateway
from fleet.schedule import LOSS_SECONDS, Phase, get_end_time, sleep_until
from fleet.topology import CHECKOUT_PORTS
from tests.accuracy.scoring import CHECKOUT_REGRESSIONS, Score, build_checkout_truth

# A run covers this much time without traffic on each side of its phase.
RUN_MARGIN_SECONDS = 3
LEDGER_INTERVAL_SECONDS = 2
STATUS_INTERVAL_SECONDS = 0.2
RECOVERY_POLL_SECONDS = 25
REPORT_KEYS = ["ledger", "verdicts", "inconclusive_reasons"]


def format_time(wall_time: float) -> str:
    return datetime.fromtimestamp(wall_time, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def run_observer(machine: Machine, phases: Phases) -> dict[str, Any]:
    return Observer(machine, phases).run()


class Observer:
    def __init__(self, machine: Machine, phases: Phases) -> None:
        self.machine = machine
        self.phases = phases
        self.start_time = min(phase.start_time for phase in phases.values())
        self.end_time = get_end_time(phases)

    def run(self) -> dict[str, Any]:
        """Runs every task concurrently. A task that fails has the result `{"error": TEXT}`."""
        start_echo_gateway(self.machine, "echo/wrong-key.toml")
        tasks: dict[str, Callable[[], Any]] = {
            "apply": lambda: self.apply_settings("echo"),
            "timeline": lambda: self.poll_ledger("echo", self.end_time),
            "tokens": self.observe_tokens,
            "peak": lambda: self.observe_run(self.phases["peak"]),
            "burst": self.observe_burst,
            "loss": lambda: self.observe_run(self.phases["loss"]),
            "replay": self.observe_replay,
        }
        names = [name for name in tasks if name in ["apply", "timeline", *self.phases]]
        if "loss" in self.phases:
            tasks["recovery"] = self.poll_recovery
            names.append("recovery")
        if self.machine.topology.checkout_production:
            tasks["checkout"] = self.observe_checkout
            names.append("checkout")
        with ThreadPoolExecutor(len(names)) as pool:
            futures = {name: pool.submit(tasks[name]) for name in names}
        results = {
            name: {"error": repr(future.exception())} if future.exception() else future.result()
            for name, future in futures.items()
        }
        return results | {"ledger": self.read_final_ledger()}

    def apply_settings(self, deployment: str) -> None:
        command = self.machine.build_command(deployment, "apply")
        retry_until(
            self.start_time,
            lambda: subprocess.run(command, capture_output=True).returncode == 0,
            f"`apply` for {deployment}",
        )

    def run_command(self, config: str, *arguments: Any) -> str:
        timeout = max(self.end_time - time.time(), 0) + RECOVERY_POLL_SECONDS
        return self.machine.run(*self.machine.build_command(config, *arguments), timeout=timeout)

    def poll_ledger(self, deployment: str, end_time: float) -> list[dict[str, Any]]:
        samples = []
        sleep_until(self.start_time)
        while (now := time.time()) < end_time:
            if ledger := self.machine.query(deployment, "ledger"):
                keys = ["copied", "saved", "in_flight", "dropped"]
                cluster = {key: ledger["cluster"][key] for key in keys}
                samples.append({"time": time.time(), "runs": ledger["runs"]} | cluster)
            sleep_until(now + LEDGER_INTERVAL_SECONDS)
        return samples

    def read_final_ledger(self) -> Any:
        ledger = self.machine.query("echo", "ledger")
        if ledger:
            keys = ["copied", "saved", "dropped"]
            ledger["producers"] = {
                producer["node_name"]: {key: producer["ledger"][key] for key in keys}
                for producer in ledger["producers"].values()
            }
            ledger["status"] = self.machine.query("echo", "status")
            for key in ["agents", "workers"]:
                (ledger["status"] or {}).pop(key, None)
        return ledger

    def observe_tokens(self) -> dict[str, Any]:
        """Sends one customer's request through every gateway, the one with the wrong key last."""
        phase, topology = self.phases["tokens"], self.machine.topology
        sleep_until(phase.start_time)
        error_count = send_customer_probes([*topology.gateways, topology.observer])
        sleep_until(phase.end_time + 1)
        time_range = [f"--from={format_time(phase.start_time - 1)}"]
        time_range.append(f"--to={format_time(phase.end_time + 1)}")
        lines = self.run_command("echo", "capture", "export", *time_range).splitlines()
        captures = [capture for capture in map(json.loads, lines) if "probes" in capture["route"]]
        variants = Counter(
            (capture["session"], capture["request"]["body"], capture["response"]["body"])
            for capture in captures
        )
        return {
            "error_count": error_count,
            "probe_ids": sorted(int(c["request"]["target"].split("/")[2]) for c in captures),
            "masked_bodies": [body for _, body, _ in variants],
            "problems": self.machine.query("echo", "status")["problems"][:10],
        }

    def observe_run(self, phase: Phase) -> dict[str, Any]:
        """Compares `phase` in a live run of its own, and returns the run's report."""
        sleep_until(phase.start_time - RUN_MARGIN_SECONDS)
        started = self.run_command(f"echo/{phase.run_config}", "run", "start", "--json")
        run = str(json.loads(started)["id"])
        sleep_until(phase.end_time + RUN_MARGIN_SECONDS)
        try:
            self.run_command("echo", "run", "stop", run, "--wait")
            finish_seconds = time.time() - phase.end_time - RUN_MARGIN_SECONDS
        except subprocess.TimeoutExpired:
            finish_seconds = None
        if phase.name == "loss":
            sleep_until(self.end_time)
        report = self.machine.query("echo", "report", "--run", run)
        result = {"run": run, "finish_seconds": finish_seconds}
        return result | {key: report[key] for key in REPORT_KEYS}

    def observe_burst(self) -> dict[str, Any]:
        """Also counts how many requests of each probe session have a verdict."""
        phase = self.phases["burst"]
        with ThreadPoolExecutor(1) as pool:
            probes = pool.submit(send_sessions, self.machine.topology.gateways, phase)
            result = self.observe_run(phase) | {"probes": probes.result()}
        options = [f"--run={result['run']}", "--format=jsonl", f"--route={PROBE_ROUTE}"]
        lines = self.run_command("echo", "report", *options, "--verdicts-only").splitlines()
        verdict_counts = Counter(json.loads(line)["session"] for line in lines)
        return result | {"sessions_by_verdict_count": Counter(verdict_counts.values())}

    def poll_recovery(self) -> list[dict[str, Any]]:
        """Samples the number of replaying partitions after the hosts are lost."""
        loss_time = self.phases["loss"].start_time + LOSS_SECONDS
        sleep_until(loss_time - 1)
        samples = []
        while (now := time.time()) < loss_time + RECOVERY_POLL_SECONDS:
            if status := self.machine.query("echo", "status"):
                replaying_counts = {
                    worker["worker"]["name"]: sum(
                        partition["phase"] == "replaying" for partition in worker["partitions"]
                    )
                    for worker in status["workers"]
                }
                replaying_counts.pop(self.machine.topology.workers[-1], None)
                samples.append({"time": time.time(), "replaying": sum(replaying_counts.values())})
            sleep_until(now + STATUS_INTERVAL_SECONDS)
        return samples

    def observe_replay(self) -> dict[str, Any]:
        """Replays the `overload` phase at maximum pace. The timeline has the result."""
        source, phase = self.phases["overload"], self.phases["replay"]
        sleep_until(phase.start_time)
        time_range = [f"--from={format_time(source.start_time)}"]
        time_range.append(f"--to={format_time(source.end_time)}")
        run = str(json.loads(self.run_command("echo", "run", "start", *time_range, "--json"))["id"])
        sleep_until(phase.end_time)
        report = self.machine.query("echo", "report", "--run", run)
        return {"run": run} | {key: report[key] for key in REPORT_KEYS}

    def observe_checkout(self) -> dict[str, Any]:
        """Sends checkout sessions during the `peak` phase, and scores every verdict."""
        machine, phase = self.machine, self.phases["peak"]
        machine.start_node("checkout", "controller")
        self.apply_settings("checkout")
        retry_until(
            phase.start_time,
            lambda: machine.query("checkout", "run", "start"),
            "the checkout's run",
        )
        urls = [f"http://{host}:{CHECKOUT_PORTS.gateway}" for host in machine.topology.gateways]
        options = [f"--urls={','.join(urls)}", f"--rate={machine.topology.checkout_rate}"]
        options += [f"--duration={phase.seconds}s", "--journal=traffic.jsonl", *CHECKOUT_DATASET]
        sleep_until(phase.start_time)
        program = machine.topology.get_program("shadowtee-example")
        traffic = json.loads(machine.run(program, "traffic", *options))
        stop_time = time.time()
        self.run_command("checkout", "run", "stop", "--wait")
        result = {"traffic": traffic, "finish_seconds": time.time() - stop_time}
        journal = map(json.loads, (machine.directory / "traffic.jsonl").read_text().splitlines())
        truth = {
            record["request_id"]: build_checkout_truth(record["step"], record["regressions"])
            for record in journal
        }
        lines = self.run_command("checkout", "report", "--format=jsonl").splitlines()
        score = Score()
        score.add_service("checkout", CHECKOUT_REGRESSIONS, truth, list(map(json.loads, lines)))
        report = machine.query("checkout", "report")
        return result | {"score": score.summarize()} | {key: report[key] for key in REPORT_KEYS}

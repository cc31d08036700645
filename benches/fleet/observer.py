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
from fleet.schedule import (
    LOSS_SECONDS,
    SCALE_DOWN_SECONDS,
    Phase,
    get_checkout_phase,
    get_end_time,
    sleep_until,
)
from fleet.topology import CHECKOUT_PORTS
from tests.accuracy.scoring import (
    CHECKOUT_REGRESSIONS,
    Score,
    Truth,
    build_checkout_truth,
    format_misses,
)

# A run covers this much time without traffic on each side of its phase.
RUN_MARGIN_SECONDS = 3
LEDGER_INTERVAL_SECONDS = 2
STATUS_INTERVAL_SECONDS = 0.2
RECOVERY_POLL_SECONDS = 25
MAX_MISS_GROUP_COUNT = 10
REPORT_KEYS = ["ledger", "verdicts", "inconclusive_reasons", "verdict_delay"]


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
            tasks["checkout_timeline"] = lambda: self.poll_ledger("checkout", self.end_time)
            names += ["checkout", "checkout_timeline"]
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
        """Sends checkout sessions, and scores every verdict of the live run and of each replay."""
        machine, phase = self.machine, get_checkout_phase(self.phases)
        machine.start_node("checkout", "controller")
        self.apply_settings("checkout")
        started = retry_until(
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
        run = str(started["id"])
        result = {"traffic": traffic, "finish_seconds": self.stop_checkout_run(run)}
        journal = map(json.loads, (machine.directory / "traffic.jsonl").read_text().splitlines())
        truth = {
            record["request_id"]: build_checkout_truth(record["step"], record["regressions"])
            for record in journal
        }
        replay_phases = [item for item in self.phases.values() if item.worker_count]
        with ThreadPoolExecutor(len(replay_phases) + 1) as pool:
            replays = {
                item.name: pool.submit(self.replay_checkout, item, run, truth)
                for item in replay_phases
            }
            result |= self.score_checkout_run(run, truth)
        return result | {"replays": {name: future.result() for name, future in replays.items()}}

    def stop_checkout_run(self, run: str) -> float | None:
        """Returns how long the run took to finish, or None if it had to be cancelled."""
        stop_time = time.time()
        deadline = min(
            (
                item.start_time - SCALE_DOWN_SECONDS
                for item in self.phases.values()
                if item.worker_count
            ),
            default=self.end_time + RECOVERY_POLL_SECONDS,
        )
        command = self.machine.build_command("checkout", "run", "stop", run, "--wait")
        try:
            self.machine.run(*command, timeout=deadline - stop_time)
        except subprocess.TimeoutExpired:
            self.run_command("checkout", "run", "stop", run, "--cancel")
            return None
        return time.time() - stop_time

    def replay_checkout(self, phase: Phase, live_run: str, truth: Truth) -> dict[str, Any]:
        """Replays the range of `live_run` at maximum pace, until the end of `phase`."""
        sleep_until(phase.start_time)
        options = [f"--range-of={live_run}", "--json"]
        started = self.run_command(f"checkout/{phase.name}.toml", "run", "start", *options)
        run = str(json.loads(started)["id"])
        sleep_until(phase.end_time)
        self.run_command("checkout", "run", "stop", run, "--cancel")
        return self.score_checkout_run(run, truth)

    def score_checkout_run(self, run: str, truth: Truth) -> dict[str, Any]:
        """Scores the requests that have a verdict. `fleet.check` compares their count."""
        output = self.run_command("checkout", "report", f"--run={run}", "--format=jsonl")
        lines = list(map(json.loads, output.splitlines()))
        request_ids = (line["headers"]["x-request-id"] for line in lines)
        compared_truth = {request_id: truth[request_id] for request_id in request_ids}
        score = Score()
        misses = score.add_service("checkout", CHECKOUT_REGRESSIONS, compared_truth, lines)
        report = self.machine.query("checkout", "report", "--run", run)
        stages: Counter[str] = sum(
            (Counter(item["stages"]) for item in report["routes"]), Counter()
        )
        result = {"run": run, "score": score.summarize(), "stages": stages}
        result["misses"] = format_misses(misses, MAX_MISS_GROUP_COUNT)
        return result | {key: report[key] for key in REPORT_KEYS}

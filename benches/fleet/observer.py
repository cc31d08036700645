"""Starts and stops the runs, sends the probes and the checkout sessions, and records results."""

import json
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime
from threading import Event
from typing import Any

from fleet.configure import CHECKOUT_DATASET
from fleet.machine import Machine, retry_until
from fleet.probes import PROBE_ROUTE, send_customer_probes, send_sessions
from fleet.roles import Phases, start_echo_gateway
from fleet.schedule import (
    LOSS_SECONDS,
    MAX_OVERRUN_SECONDS,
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
LEDGER_INTERVAL_SECONDS = 1
PROGRESS_INTERVAL_SECONDS = 3
REPORT_TIMEOUT_SECONDS = 300
STATUS_INTERVAL_SECONDS = 0.2
RECOVERY_POLL_SECONDS = 25
MAX_MISS_GROUP_COUNT = 10
REPORT_KEYS = ["ledger", "verdicts", "inconclusive_reasons", "verdict_delay"]


def format_time(wall_time: float) -> str:
    return datetime.fromtimestamp(wall_time, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def select_truth(truth: Truth, compared_ids: set[str]) -> Truth:
    """Returns the truth about the compared requests of the checkout.

    A session's `get_order` follows its checkout. If that was dropped, the candidate reads
    production's order, which has no regression.
    """
    selected = {}
    for request_id in compared_ids:
        request = truth[request_id]
        session, _, index = request_id.rpartition("-")
        lacks_write = (
            request.route == "get_order" and f"{session}-{int(index) - 1}" not in compared_ids
        )
        selected[request_id] = request.remove_regressions() if lacks_write else request
    return selected


def run_observer(machine: Machine, phases: Phases) -> dict[str, Any]:
    return Observer(machine, phases).run()


class Observer:
    def __init__(self, machine: Machine, phases: Phases) -> None:
        self.machine = machine
        self.phases = phases
        self.start_time = min(phase.start_time for phase in phases.values())
        self.end_time = get_end_time(phases)
        self.deadline = self.end_time + MAX_OVERRUN_SECONDS
        self.end_event = Event()
        # For each gateway host, when the ledger first had each count of saved and dropped copies.
        self.settlement_times: dict[str, dict[int, float]] = {}

    def run(self) -> dict[str, Any]:
        """Runs every task concurrently. A task that fails has the result `{"error": TEXT}`."""
        start_echo_gateway(self.machine, "echo/wrong-key.toml")
        tasks: dict[str, Callable[[], Any]] = {
            "apply": lambda: self.apply_settings("echo"),
            "tokens": self.observe_tokens,
            "peak": lambda: self.observe_run(self.phases["peak"]),
            "burst": self.observe_burst,
            "loss": lambda: self.observe_run(self.phases["loss"]),
            "replay": self.observe_replay,
        }
        names = [name for name in tasks if name in ["apply", *self.phases]]
        pollers: dict[str, Callable[[], Any]] = {
            "timeline": lambda: self.poll_ledger("echo"),
            "waits": lambda: self.poll_waits("echo"),
        }
        if "loss" in self.phases:
            tasks["recovery"] = self.poll_recovery
            names.append("recovery")
        if self.machine.topology.checkout_production:
            tasks["checkout"] = self.observe_checkout
            pollers["checkout_timeline"] = lambda: self.poll_ledger("checkout")
            pollers["checkout_waits"] = lambda: self.poll_waits("checkout")
            names.append("checkout")
        with ThreadPoolExecutor(len(names) + len(pollers)) as pool:
            futures = {name: pool.submit(poller) for name, poller in pollers.items()}
            try:
                futures |= {name: pool.submit(tasks[name]) for name in names}
                wait([futures[name] for name in names])
                sleep_until(self.end_time)
            finally:
                self.end_event.set()
        results = {
            name: {"error": repr(future.exception())} if future.exception() else future.result()
            for name, future in futures.items()
        }
        results["capture_finish_times"] = self.list_capture_finish_times()
        return results | {"ledger": self.read_final_ledger()}

    def apply_settings(self, deployment: str) -> None:
        command = self.machine.build_command(deployment, "apply")
        retry_until(
            self.start_time,
            lambda: subprocess.run(command, capture_output=True).returncode == 0,
            f"`apply` for {deployment}",
        )

    def run_command(self, config: str, *arguments: Any) -> str:
        timeout = max(self.deadline - time.time(), RECOVERY_POLL_SECONDS)
        return self.machine.run(*self.machine.build_command(config, *arguments), timeout=timeout)

    def read_report(self, deployment: str, run: str) -> Any:
        """Retries, since a fault of a later phase may have paused the log."""
        return retry_until(
            time.time() + REPORT_TIMEOUT_SECONDS,
            lambda: self.machine.query(deployment, "report", "--run", run),
            f"the report of run {run}",
        )

    def export_verdicts(self, deployment: str, *options: str) -> list[Any]:
        """Retries like `read_report`."""
        command = self.machine.build_command(deployment, "report", "--format=jsonl", *options)
        deadline = time.time() + REPORT_TIMEOUT_SECONDS
        while True:
            try:
                output = self.machine.run(*command, timeout=REPORT_TIMEOUT_SECONDS)
                return list(map(json.loads, output.splitlines()))
            except RuntimeError as error:
                if time.time() > deadline:
                    raise
                print(f"repeating the export: {str(error)[-300:]}", file=sys.stderr)
                time.sleep(LEDGER_INTERVAL_SECONDS)

    def poll_ledger(self, deployment: str) -> list[dict[str, Any]]:
        samples = []
        sleep_until(self.start_time)
        while not self.end_event.wait(LEDGER_INTERVAL_SECONDS):
            if ledger := self.machine.query(deployment, "ledger"):
                keys, now = ["copied", "saved", "in_flight", "dropped"], time.time()
                cluster = {key: ledger["cluster"][key] for key in keys}
                samples.append({"time": now, "runs": ledger["runs"]} | cluster)
                for producer in ledger["producers"].values() if deployment == "echo" else ():
                    count = producer["ledger"]["saved"] + sum(
                        producer["ledger"]["dropped"].values()
                    )
                    self.settlement_times.setdefault(producer["node_name"], {}).setdefault(
                        count, now
                    )
        return samples

    def list_capture_finish_times(self) -> dict[str, float]:
        """Returns when the log had the last copy of `peak` from each gateway host."""
        if not (phase := self.phases.get("peak")):
            return {}
        later = [it for it in self.phases.values() if it.start_time > phase.start_time]
        end_time = min(
            (it.start_time - 1 for it in later if it.load and it.is_copying), default=float("inf")
        )
        return {
            name: max((value for value in times.values() if value < end_time), default=end_time)
            for name, times in self.settlement_times.items()
            if name in self.machine.topology.gateways
        }

    def poll_waits(self, deployment: str) -> dict[str, list[tuple[float, str]]]:
        """Samples what each run waits for, as `status` reports it."""
        samples: dict[str, list[tuple[float, str]]] = {}
        sleep_until(self.start_time)
        while not self.end_event.wait(PROGRESS_INTERVAL_SECONDS):
            for progress in (self.machine.query(deployment, "status") or {}).get("runs", []):
                samples.setdefault(str(progress["run"]), []).append(
                    (time.time(), progress["waiting_for"])
                )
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
        report = self.read_report("echo", run)
        result = {"run": run, "finish_seconds": finish_seconds}
        return result | {key: report[key] for key in REPORT_KEYS}

    def observe_burst(self) -> dict[str, Any]:
        """Also counts how many requests of each probe session have a verdict."""
        phase = self.phases["burst"]
        with ThreadPoolExecutor(1) as pool:
            probes = pool.submit(send_sessions, self.machine.topology.gateways, phase)
            result = self.observe_run(phase) | {"probes": probes.result()}
        options = [f"--run={result['run']}", f"--route={PROBE_ROUTE}"]
        lines = self.export_verdicts("echo", *options, "--verdicts-only")
        verdict_counts = Counter(line["session"] for line in lines)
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
        report = self.read_report("echo", run)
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
        result = {"run": run, "traffic": traffic, "finish_seconds": self.stop_checkout_run(run)}
        replays = {
            item.name: self.replay_checkout(item, run)
            for item in self.phases.values()
            if item.name.startswith("checkout_replay")
        }
        # Scoring loads the log, so it follows the last replay.
        journal = map(json.loads, (machine.directory / "traffic.jsonl").read_text().splitlines())
        truth = {
            record["request_id"]: build_checkout_truth(record["step"], record["regressions"])
            for record in journal
        }
        for item in [result, *replays.values()]:
            item |= self.score_checkout_run(item["run"], truth)
        return result | {"replays": replays}

    def stop_checkout_run(self, run: str) -> float | None:
        """Returns how long the run took to finish, or None if it had to be cancelled."""
        stop_time = time.time()
        deadline = min(
            (
                item.start_time - SCALE_DOWN_SECONDS
                for item in self.phases.values()
                if item.worker_count
            ),
            default=self.deadline,
        )
        command = self.machine.build_command("checkout", "run", "stop", run, "--wait")
        try:
            self.machine.run(*command, timeout=deadline - stop_time)
        except subprocess.TimeoutExpired:
            self.run_command("checkout", "run", "stop", run, "--cancel")
            return None
        return time.time() - stop_time

    def replay_checkout(self, phase: Phase, live_run: str) -> dict[str, Any]:
        """Replays the range of `live_run` at maximum pace.

        A phase with a `worker_count` cancels the run at its end. Any other waits for it to finish.
        """
        sleep_until(phase.start_time)
        config = f"checkout/{phase.name}.toml" if phase.worker_count else "checkout"
        start_time = time.time()
        started = self.run_command(config, "run", "start", f"--range-of={live_run}", "--json")
        run, finish_seconds = str(json.loads(started)["id"]), None
        end_time = phase.end_time if phase.worker_count else start_time + MAX_OVERRUN_SECONDS
        while finish_seconds is None and time.time() < end_time:
            time.sleep(LEDGER_INTERVAL_SECONDS)
            runs = self.machine.query("checkout", "run", "list") or []
            if any((str(item["id"]), item["state"]) == (run, "finished") for item in runs):
                finish_seconds = time.time() - start_time
        self.run_command("checkout", "run", "stop", run, "--cancel")
        return {"run": run, "start_time": start_time, "finish_seconds": finish_seconds}

    def score_checkout_run(self, run: str, truth: Truth) -> dict[str, Any]:
        """Scores the requests that have a verdict. `fleet.check` compares their count."""
        lines = self.export_verdicts("checkout", f"--run={run}")
        compared_truth = select_truth(truth, {line["headers"]["x-request-id"] for line in lines})
        score = Score()
        misses = score.add_service("checkout", CHECKOUT_REGRESSIONS, compared_truth, lines)
        report = self.read_report("checkout", run)
        stages: Counter[str] = sum(
            (Counter(item["stages"]) for item in report["routes"]), Counter()
        )
        result: dict[str, Any] = {"score": score.summarize(), "stages": stages}
        result["misses"] = format_misses(misses, MAX_MISS_GROUP_COUNT)
        return result | {key: report[key] for key in REPORT_KEYS}

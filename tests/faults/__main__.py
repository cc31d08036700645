"""Injects faults into a cluster under load, and checks promises P1 to P5. It needs root.

The last line of stdout is JSON. The exit status is 1 on a violation, and 2 if the run was too small
to show anything.
"""

import argparse
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from host import Host, show_progress

from faults import observation, workload
from faults.checker import Checker
from faults.clients import count_answers
from faults.deployment import Deployment, wait_until
from faults.injection import AgentInjector, ControllerInjector, Fault, LogInjector, WorkerInjector
from faults.machines import enter_namespaces

# Dropping every copy would keep all five promises.
MIN_COMPARED_RATIO = 0.25
MAX_TRAFFIC_SECONDS = 930


@dataclasses.dataclass(frozen=True)
class Size:
    """Traffic continues until both counts are reached, or for `MAX_TRAFFIC_SECONDS`."""

    rate: int
    request_count: int
    fault_count: int
    # How often a log leader and a worker are killed with no other fault, to time the recovery.
    measurement_count: int


SIZES = {
    "full": Size(3000 if len(os.sched_getaffinity(0)) >= 12 else 1200, 1_000_000, 100, 3),
    "short": Size(200, 5000, 10, 0),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="faults", description=__doc__)
    parser.add_argument("--program", type=Path, default="target/release/shadowtee")
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, help="requests per second, instead of the size's")
    parser.add_argument("--request-count", type=int, help="instead of the size's")
    parser.add_argument("--keep", action="store_true", help="keep the records of a run that passes")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check kept records")
    return parser.parse_args()


class Scenario:
    def __init__(self, deployment: Deployment, size: Size) -> None:
        self.deployment, self.size, self.directory = deployment, size, deployment.host.directory
        self.faults: list[Fault] = []
        self.log = LogInjector(deployment, "log", self.faults)
        self.worker = WorkerInjector(deployment, "worker", self.faults)
        self.timings: dict[str, list[float]] = {}
        self.has_stalled = False

    def run_step(self, step: Callable[..., object], *arguments: object) -> None:
        """Runs `step`, and records a timeout as a stall, so that the records are still checked."""
        try:
            step(*arguments)
        except TimeoutError as error:
            self.has_stalled = True
            status = self.deployment.run_command("status --json", timeout=10)
            with (self.directory / "stalls.txt").open("a") as file:
                print(error, json.loads(status or "{}").get("problems"), file=file)

    def measure_recovery(self) -> None:
        for _ in range(self.size.measurement_count):
            time.sleep(3)
            seconds, dropped_ratio = observation.measure_leader_loss(self.log)
            for name, value in [
                ("append_resume_seconds", seconds),
                ("log_node_loss_dropped_ratio", dropped_ratio),
                ("worker_failover_seconds", observation.measure_worker_loss(self.worker)),
            ]:
                self.timings.setdefault(name, []).append(round(value, 4))

    @contextmanager
    def observe_cluster(self) -> Iterator[None]:
        stop_event = threading.Event()
        observers = [
            observation.sample_ledgers,
            observation.sample_captures,
            observation.restart_exited_nodes,
        ]
        with ThreadPoolExecutor(len(observers)) as pool:
            futures = [pool.submit(observe, self.deployment, stop_event) for observe in observers]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def inject_faults(self) -> None:
        clients = self.deployment.start_clients()
        deadline = time.monotonic() + MAX_TRAFFIC_SECONDS
        time.sleep(2)
        self.run_step(self.measure_recovery)

        def is_finished() -> bool:
            if self.has_stalled or time.monotonic() > deadline:
                return True
            has_enough_faults = len(self.faults) >= self.size.fault_count
            return has_enough_faults and count_answers(self.directory) >= self.size.request_count

        injectors = [
            self.log,
            self.worker,
            ControllerInjector(self.deployment, "controller", self.faults),
            AgentInjector(self.deployment, "agent", self.faults),
        ]
        with ThreadPoolExecutor(len(injectors)) as pool:
            list(pool.map(lambda item: self.run_step(item.run_schedule, is_finished), injectors))
        for client in clients:
            client.terminate()
        if any(client.wait() != 0 for client in clients):
            raise RuntimeError(f"a client failed: see {self.directory}/clients.log")

    def settle_ledger(self) -> None:
        def is_settled() -> bool:
            before = self.deployment.query("ledger")
            time.sleep(2)
            after = self.deployment.query("ledger")
            active_count = sum(item["state"] == "active" for item in after["producers"].values())
            is_unchanged = before["cluster"] == after["cluster"]
            has_no_copies = after["cluster"]["in_flight"] == 0
            return (
                is_unchanged
                and has_no_copies
                and active_count == len(self.deployment.nodes["agent"])
            )

        wait_until(is_settled, "the copies in flight to be settled")
        wait_until(lambda: self.deployment.run_command("run stop") is not None, "`run stop`")
        # The timeout applies to each step of progress, because a slow machine has a long backlog.
        while count := self.count_pending():
            wait_until(lambda: self.count_pending() != count, f"{count} pending captures", 1)

    def count_pending(self) -> int:
        return int(self.deployment.query("ledger")["runs"]["1"]["pending"])

    def save_records(self) -> None:
        deployment = self.deployment
        for fault in self.faults:
            observation.append_line(deployment, "faults.jsonl", dataclasses.asdict(fault))
        rows = deployment.run_sql("SELECT customer, history, writer FROM histories")
        (self.directory / "rows.txt").write_text(rows)
        (self.directory / "ledger.json").write_text(json.dumps(deployment.query("ledger")))
        patterns = [f"--regexp={value}" for value in workload.SENSITIVE_VALUES.values()]
        logs = [path for role in deployment.nodes for path in self.directory.glob(f"{role}.*.log")]
        with (self.directory / "unmasked-files.txt").open("w") as output:
            command = ["grep", "-rlFs", "--devices=skip", *patterns, "data", *map(str, logs)]
            subprocess.run(command, cwd=self.directory, stdout=output, check=False)
        # Two replicas must suffice, whatever happened to their disks.
        self.run_step(self.log.wait_for_replicas)
        self.log.nodes[-1].stop()
        exports = {"captures.jsonl": "capture export", "verdicts.jsonl": "report --format jsonl"}
        with ThreadPoolExecutor() as pool:
            list(
                pool.map(
                    lambda name: self.run_step(deployment.save_output, exports[name], name), exports
                )
            )

    def run(self) -> None:
        self.deployment.start()
        with self.observe_cluster():
            self.inject_faults()
            show_progress(f"{time.strftime('%T')} waiting for the last verdicts")
            self.run_step(self.settle_ledger)
        show_progress(f"{time.strftime('%T')} exporting")
        self.save_records()


def report_result(directory: Path, size: Size, timings: dict[str, Any]) -> int:
    result = Checker(directory).check_promises() | timings
    print(json.dumps(result))
    if any(result["violations"].values()):
        return 1
    if result["request_count"] < size.request_count or result["fault_count"] < size.fault_count:
        show_progress(f"this machine did not reach {size} in {MAX_TRAFFIC_SECONDS} s")
        return 2
    if result["compared_count"] < MIN_COMPARED_RATIO * result["request_count"]:
        show_progress(f"fewer than {MIN_COMPARED_RATIO:.0%} of the requests were compared")
        return 2
    if not result["disclosed_read_count"]:
        show_progress("no verdict has the candidate's `disclosed` field, so P4 was not checked")
        return 2
    return 0


def main() -> int:
    arguments = parse_arguments()
    size = SIZES[arguments.size]
    size = dataclasses.replace(
        size,
        rate=arguments.rate or size.rate,
        request_count=arguments.request_count or size.request_count,
    )
    if arguments.check:
        return report_result(arguments.check, size, {})
    enter_namespaces()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="fault-test-"))
    directory.chmod(0o755)
    show_progress(f"seed {arguments.seed}; records and logs are in {directory}")
    with Host(directory) as host:
        deployment = Deployment(host, arguments.program.resolve(), size.rate, arguments.seed)
        scenario = Scenario(deployment, size)
        scenario.run()
    status = report_result(directory, size, scenario.timings)
    if status == 0 and not arguments.keep:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    sys.exit(main())

"""Injects faults into a cluster under load, and checks promises P1 to P5. It needs root.

The last line of stdout is JSON. The exit status is 1 on a violation or a wrong verdict, and 2 if
the run was too small to show anything.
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
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from harness.host import Host, show_progress

from faults import observation, records, workload
from faults.checker import has_failed
from faults.clients import count_answers
from faults.deployment import Deployment
from faults.follow_checker import create_checker
from faults.follower import FollowerDeployment, SnapshotInjector
from faults.injection import AgentInjector, ControllerInjector, Fault
from faults.machines import enter_namespaces
from faults.scaling import LogScaler, WorkerScaler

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
DEPLOYMENTS = {"copy": Deployment, "follow": FollowerDeployment}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="faults", description=__doc__)
    parser.add_argument("--program", type=Path, default="target/release/shadowtee")
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--snapshot-method", choices=DEPLOYMENTS, default="copy")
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
        self.log = LogScaler(deployment, "log", self.faults)
        self.worker = WorkerScaler(deployment, "worker", self.faults)
        self.timings: dict[str, list[float]] = {}
        self.run_step = partial(records.run_step, deployment)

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

    def inject_faults(self) -> None:
        deadline = time.monotonic() + MAX_TRAFFIC_SECONDS
        time.sleep(2)
        self.run_step(self.measure_recovery)

        def is_finished() -> bool:
            if (self.directory / records.STALLS_FILE_NAME).exists() or time.monotonic() > deadline:
                return True
            has_enough_faults = len(self.faults) >= self.size.fault_count
            return has_enough_faults and count_answers(self.directory) >= self.size.request_count

        injectors = [
            self.log,
            self.worker,
            ControllerInjector(self.deployment, "controller", self.faults),
            AgentInjector(self.deployment, "agent", self.faults),
        ]
        if "snapshot" in self.deployment.nodes:
            injectors.append(SnapshotInjector(self.deployment, "snapshot", self.faults))
        with ThreadPoolExecutor(len(injectors)) as pool:
            list(pool.map(lambda item: self.run_step(item.run_schedule, is_finished), injectors))

    def save_records(self) -> None:
        deployment = self.deployment
        for fault in self.faults:
            records.append_line(deployment, "faults.jsonl", dataclasses.asdict(fault))
        records.save_totals(deployment)
        patterns = [f"--regexp={value}" for value in workload.SENSITIVE_VALUES.values()]
        logs = [path for role in deployment.nodes for path in self.directory.glob(f"{role}.*.log")]
        with (self.directory / "unmasked-files.txt").open("w") as output:
            command = ["grep", "-rlFs", "--devices=skip", *patterns, "data", *map(str, logs)]
            subprocess.run(command, cwd=self.directory, stdout=output, check=False)
        # Two replicas must suffice, whatever happened to their disks.
        self.run_step(self.log.wait_for_replicas)
        self.log.nodes[-1].stop()
        records.save_exports(deployment)

    def run(self) -> None:
        self.deployment.start()
        restart_nodes = partial(observation.restart_exited_nodes, self.deployment)
        with records.observe_cluster(self.deployment, restart_nodes):
            with self.deployment.run_clients():
                self.inject_faults()
            show_progress(f"{time.strftime('%T')} waiting for the last verdicts")
            self.run_step(records.settle_ledger, self.deployment)
        show_progress(f"{time.strftime('%T')} exporting")
        self.save_records()


def report_result(directory: Path, size: Size, timings: dict[str, Any]) -> int:
    result = create_checker(directory).check_promises() | timings
    print(json.dumps(result))
    if has_failed(result):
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
    if result.get("followed_verdict_count") == 0:
        show_progress("`followed_verdict_count` is 0, so no state of production was checked")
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
        create_deployment = DEPLOYMENTS[arguments.snapshot_method]
        deployment = create_deployment(host, arguments.program.resolve(), size.rate, arguments.seed)
        scenario = Scenario(deployment, size)
        scenario.run()
    status = report_result(directory, size, scenario.timings)
    if status == 0 and not arguments.keep:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    sys.exit(main())

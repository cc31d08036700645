"""Runs one host's nodes and its share of the fault schedule, until SIGTERM. It needs root.

Hosts follow the plan by their wall clocks. After a power loss, start this again with the same
arguments: it skips the faults that are past.
"""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises.boot import Boot
from promises.inject import inject_fault, save_old_disk
from promises.node import Node
from promises.plan import WARMUP_SECONDS, Plan, read_plan
from promises.planted import scan_files
from promises.production import Database, run_sql
from promises.records import append_record

SERVICE_PROCESS_COUNT = 4


def start_fixtures(plan: Plan, host: str, output_directory: Path) -> list[subprocess.Popen[bytes]]:
    providers = [sys.executable, "-m", "promises.providers", str(output_directory)]
    if host != "production":
        return [subprocess.Popen(providers)] if "worker" in plan.list_roles(host) else []
    service = [sys.executable, f"{plan.directory}/shop/service.py"]
    environment = {"SHOP_VERSION": "production", "SHOP_RECORD": f"{output_directory}/service.jsonl"}
    service_log = (output_directory / "service.txt").open("ab")
    return [
        subprocess.Popen([*providers, "--production"]),
        *(
            subprocess.Popen(service, env=environment, stderr=service_log)
            for _ in range(SERVICE_PROCESS_COUNT)
        ),
    ]


def follow_schedule(plan: Plan, node: Node, nodes: dict[str, Node]) -> None:
    faults = plan.list_pending_faults(node.host, node.role)
    delay = plan.start_time + WARMUP_SECONDS - 5 - time.time()
    if delay > 0 and any(fault.action == "old_disk" for fault in faults):
        time.sleep(delay)
        save_old_disk(node)
    for fault in faults:
        plan.sleep_until(fault.offset)
        inject_fault(plan, fault, nodes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan_directory", type=Path)
    parser.add_argument("--name", required=True)
    parser.add_argument("--start-time", type=float, required=True, help="when the load starts")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    plan = read_plan(arguments.plan_directory, arguments.start_time)
    host, output_directory = arguments.name, arguments.output_directory.resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    roles = plan.list_roles(host)
    boot = Boot(output_directory, has_sandboxes="worker" in roles or "snapshot" in roles)
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    database = None
    if host == "production":
        database = Database(Path(plan.data_directory, host, "database"), output_directory)
    fixtures = start_fixtures(plan, host, output_directory)
    nodes = {role: Node(plan, host, role, boot) for role in roles}
    executor = ThreadPoolExecutor()
    schedules = [executor.submit(follow_schedule, plan, node, nodes) for node in nodes.values()]
    if database:
        schedules.append(executor.submit(database.follow_schedule, plan))
    while not stopping.wait(0.5):
        # A hole in these records shows when the whole host was paused or without power.
        append_record(output_directory / "heartbeats.jsonl", host=host)
        for node in nodes.values():
            node.restart_if_exited()
    for node in nodes.values():
        node.stop()
    if database:
        request_ids = run_sql("shop", "SELECT request_id FROM history ORDER BY id").split()
        append_record(output_directory / "history.jsonl", request_ids=request_ids)
        database.stop()
    for fixture in fixtures:
        fixture.kill()
    paths = [*Path(plan.data_directory, host, "nodes").rglob("*"), *output_directory.glob("*.log")]
    errors = [repr(task.exception()) for task in schedules if task.done() and task.exception()]
    append_record(
        output_directory / "scan.jsonl", host=host, findings=scan_files(paths), errors=errors
    )
    os._exit(0)


if __name__ == "__main__":
    main()

"""Runs one host's part of the scenario. Start it on every host, with the same `--start-time`."""

import argparse
import gzip
import json
import re
import resource
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

from replay.causes import sum_causes

from fleet.machine import Machine
from fleet.observer import run_observer
from fleet.roles import (
    Phases,
    run_checkout_worker,
    run_gateway,
    run_log,
    run_production,
    run_worker,
)
from fleet.schedule import get_end_time, plan_phases, sleep_until
from fleet.topology import ECHO_PORTS, Topology

RESULT_FILE = "result.json.gz"
# After the last phase, the nodes run until the observer has its reports, or for at most this long.
MAX_REPORT_SECONDS = 900
USAGE_INTERVAL_SECONDS = 2
PARTITION_EVENT_PATTERN = re.compile(r"run=(\d+) .*: (finished|stopped|retrying|starting again)\b")
LOG_EXCERPT_BYTES = 8 << 10

Role = Callable[[Machine, Phases], dict[str, Any]]


def start_roles(machine: Machine) -> list[Role]:
    """Starts the host's nodes that follow no schedule, and returns its other roles."""
    topology = machine.topology
    for deployment, role, hosts in [
        ("echo", "controller", topology.controllers),
        ("checkout", "log", topology.checkout_logs),
    ]:
        if machine.name in hosts:
            machine.start_node(deployment, role)
    roles: list[tuple[Role, bool]] = [
        (run_observer, machine.name == topology.observer),
        (run_production, machine.name == topology.checkout_production),
        (run_gateway, machine.name in topology.gateways),
        (run_log, machine.name in topology.logs),
        (run_worker, machine.name in topology.workers),
        (run_checkout_worker, machine.name in topology.checkout_workers),
    ]
    return [role for role, is_assigned in roles if is_assigned]


def record_usage(machine: Machine, end_event: Event) -> list[dict[str, Any]]:
    samples = [machine.read_usage()]
    while not end_event.wait(USAGE_INTERVAL_SECONDS):
        samples.append(machine.read_usage())
    return [*samples, machine.read_usage()]


def wait_for_observer(machine: Machine, deadline: float) -> None:
    """The observer's echo service listens until the observer has read its last report."""
    address = machine.topology.observer, ECHO_PORTS.service
    while machine.name != machine.topology.observer and time.time() < deadline:
        try:
            socket.create_connection(address, timeout=5).close()
        except ConnectionRefusedError:
            return
        except OSError as error:
            print(f"cannot reach the observer at {address}: {error}", file=sys.stderr)
        time.sleep(3)


def list_partition_events(machine: Machine) -> dict[str, dict[str, list[float]]]:
    """Returns the times at which this host's workers logged each event, by `DEPLOYMENT RUN`."""
    events: dict[str, dict[str, list[float]]] = {}
    for path in machine.directory.glob("*-worker.log"):
        for line_time, line in machine.list_log_lines(path.stem, "run="):
            if match := PARTITION_EVENT_PATTERN.search(line):
                run = f"{path.stem.removesuffix('-worker')} {match[1]}"
                events.setdefault(run, {}).setdefault(match[2], []).append(line_time)
    return events


def run_scenario(machine: Machine, start_time: float) -> dict[str, Any]:
    phases = plan_phases(machine.topology.phases, start_time)
    result: dict[str, Any] = {"host": machine.name, "start_time": start_time, "errors": []}
    roles, end_event = start_roles(machine), Event()
    with ThreadPoolExecutor(len(roles) + 1) as pool:
        usage = pool.submit(record_usage, machine, end_event)
        try:
            for future in [pool.submit(role, machine, phases) for role in roles]:
                if error := future.exception():
                    result["errors"].append(repr(error))
                else:
                    result |= future.result()
            sleep_until(get_end_time(phases))
            wait_for_observer(machine, get_end_time(phases) + MAX_REPORT_SECONDS)
        finally:
            end_event.set()
    result |= {"usage": usage.result(), "partition_events": list_partition_events(machine)}
    result["causes"] = {}
    for deployment, run in map(str.split, result["partition_events"]):
        lines = machine.list_log_lines(f"{deployment}-worker", f"run={run} ")
        result["causes"][f"{deployment} {run}"] = sum_causes("\n".join(line for _, line in lines))
    ended = [name for name, process in machine.processes.items() if process.poll() is not None]
    return result | {"ended_processes": ended}


def copy_log_excerpts(machine: Machine, output_directory: Path) -> None:
    for path in machine.directory.glob("*.log"):
        content = path.read_bytes()
        if len(content) > 2 * LOG_EXCERPT_BYTES:
            content = content[:LOG_EXCERPT_BYTES] + b"\n[...]\n" + content[-LOG_EXCERPT_BYTES:]
        (output_directory / path.name).write_bytes(content)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="from `fleet.configure`")
    parser.add_argument("--name", required=True, help="this host's name in the topology")
    parser.add_argument(
        "--start-time", type=float, required=True, help="Unix time, 40 s or more from now"
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    topology = Topology.load(arguments.directory)
    if arguments.name not in topology.list_hosts():
        parser.error(f"--name {arguments.name} is not a host of {arguments.directory}")
    if arguments.start_time < time.time():
        parser.error(f"--start-time {arguments.start_time} has passed")
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with Machine(arguments.name, topology, arguments.directory.resolve()) as machine:
        result = run_scenario(machine, arguments.start_time)
        (arguments.output_directory / RESULT_FILE).write_bytes(
            gzip.compress(json.dumps(result).encode())
        )
        copy_log_excerpts(machine, arguments.output_directory)


if __name__ == "__main__":
    main()

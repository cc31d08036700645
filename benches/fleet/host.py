"""Runs one host's part of the scenario. Start it on every host, with the same `--start-time`."""

import argparse
import json
import resource
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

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
from fleet.topology import Topology

RESULT_FILE = "result.json"
# The nodes keep running this long after the last phase, while the observer reads its reports.
REPORT_SECONDS = 15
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


def record_usage(machine: Machine, phases: Phases) -> dict[str, Any]:
    """Reads the usage at 40% and 90% of each phase. By 40% of `peak`, replay has begun."""
    usage = {}
    for phase in phases.values():
        sleep_until(phase.start_time + phase.seconds * 0.4)
        before = machine.read_usage()
        sleep_until(phase.start_time + phase.seconds * 0.9)
        usage[phase.name] = [before, machine.read_usage()]
    return {"usage": usage}


def run_scenario(machine: Machine, start_time: float) -> dict[str, Any]:
    phases = plan_phases(machine.topology.phases, start_time)
    result: dict[str, Any] = {"host": machine.name, "start_time": start_time, "errors": []}
    roles = [record_usage, *start_roles(machine)]
    with ThreadPoolExecutor(len(roles)) as pool:
        for future in [pool.submit(role, machine, phases) for role in roles]:
            if error := future.exception():
                result["errors"].append(repr(error))
            else:
                result |= future.result()
    sleep_until(get_end_time(phases) + REPORT_SECONDS)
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
        (arguments.output_directory / RESULT_FILE).write_text(json.dumps(result))
        copy_log_excerpts(machine, arguments.output_directory)


if __name__ == "__main__":
    main()

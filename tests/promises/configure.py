"""Writes the plan, the credentials and each host's configuration into one directory."""

import argparse
import dataclasses
import json
import shutil
import subprocess
from pathlib import Path

import psycopg
import tomli_w

from promises import plan as settings
from promises.plan import Fault, Plan
from promises.records import Json
from promises.schedule import ACTIONS, draw_faults
from promises.shop.service import DATABASE_PORT, PROVIDER_PORT, RECORDER_PORT, SERVICE_PORT


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=Path("target/release/shadowtee"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=240, help="seconds of load")
    parser.add_argument("--session-rate", type=float, default=10, help="sessions per second")
    parser.add_argument("--roles", nargs="*", choices=list(ACTIONS), default=list(ACTIONS))
    parser.add_argument("--exclude-actions", nargs="*", default=[])
    parser.add_argument("--fault-gap", type=float, default=10, help="mean seconds, per role")
    parser.add_argument("--max-fault-duration", type=float, default=14)
    parser.add_argument("--faults", type=Path, help="a JSON list of faults, in place of a draw")
    parser.add_argument("--snapshot-method", choices=["copy", "follow"], default="copy")
    parser.add_argument("--snapshot-interval", default="60s")


def describe_nodes(plan: Plan, role: str, port: int) -> Json:
    return {
        host: {"address": f"{plan.hosts[host]}:{port}", "listen": f"0.0.0.0:{port}"}
        for host in plan.list_hosts(role)
    }


def build_configuration(plan: Plan, host: str, arguments: argparse.Namespace) -> Json:
    production = plan.hosts["production"]
    service_directory = f"{plan.directory}/shop"
    services = {
        version: {
            "command": [settings.SERVICE_INTERPRETER, f"{service_directory}/service.py"],
            "mounts": [service_directory],
            "port": SERVICE_PORT,
            "environment": {"SHOP_VERSION": version},
        }
        for version in ("candidate", "control", "fixed")
    }
    gateway = {
        "listen": f"0.0.0.0:{settings.GATEWAY_PORT}",
        "upstream": f"http://{production}:{SERVICE_PORT}",
        "proxy": {"thread_count": 2},
    }
    return {
        "cluster": {
            "data_directory": f"{plan.data_directory}/{host}/nodes",
            "credentials_directory": "credentials",
        },
        "capture": {"session_key": {"header": "x-session"}},
        "gateway": {name: {**gateway, "agent": name} for name in plan.list_hosts("gateway")},
        "recorder": {"production": {"listen": f"127.0.0.1:{RECORDER_PORT}", "agent": "production"}},
        "agent": {name: {"idle_priority": False} for name in plan.list_hosts("agent")},
        "log": describe_nodes(plan, "log", settings.LOG_PORT),
        "controller": {
            name: {**node, "metrics_listen": f"0.0.0.0:{settings.METRICS_PORT}"}
            for name, node in describe_nodes(plan, "controller", settings.CONTROLLER_PORT).items()
        },
        "worker": {name: {} for name in plan.list_hosts("worker")},
        "egress": {
            "origins": [f"http://{name}.test:{PROVIDER_PORT}" for name in ("payments", "messages")],
            "proxies": [f"http://127.0.0.1:{RECORDER_PORT}"],
        },
        "database": {
            "source_url": f"postgres://reader@{production}:{DATABASE_PORT}/shop",
            "addresses": [f"127.0.0.1:{DATABASE_PORT}"],
            "settings": {"shared_buffers": "32MB"},
            "snapshot": {
                **describe_nodes(plan, "snapshot", settings.SNAPSHOT_PORT)["snapshot"],
                "method": arguments.snapshot_method,
                "interval": arguments.snapshot_interval,
                "min_interval": "20s",
            },
        },
        "service": services,
        "replay": {
            "candidate": "candidate",
            "control": "control",
            "sandboxes_per_shard": 2,
            "idle_timeout": f"{settings.IDLE_TIMEOUT_SECONDS}s",
        },
    }


def write_plan(
    directory: Path, data_directory: Path, hosts: dict[str, str], arguments: argparse.Namespace
) -> Plan:
    binary = str(arguments.binary.resolve())
    plan = Plan(
        *(str(directory), binary, str(data_directory), hosts),
        *(arguments.seed, arguments.duration, arguments.session_rate, arguments.snapshot_method),
    )
    if arguments.faults:
        plan.faults = [Fault(**fault) for fault in json.loads(arguments.faults.read_text())]
    else:
        timing = arguments.fault_gap, arguments.max_fault_duration
        plan.faults = draw_faults(plan, arguments.roles, arguments.exclude_actions, *timing)
    subprocess.run([binary, "init", directory], check=True, capture_output=True)
    (directory / "shadowtee.toml").unlink()
    shutil.copytree(Path(__file__).parent / "shop", directory / "shop")
    shutil.copy(directory / "shop/policy.toml", directory)
    # The service gets its own copy of the driver, so the hosts need only the system's Python.
    packages = Path(psycopg.__file__).parent.parent
    for name in ("psycopg", "psycopg_binary", "psycopg_binary.libs"):
        shutil.copytree(packages / name, directory / "shop" / name)
    shutil.copy(packages / "typing_extensions.py", directory / "shop")
    for host in hosts:
        configuration = build_configuration(plan, host, arguments)
        (directory / f"{host}.toml").write_text(tomli_w.dumps(configuration))
    (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(plan), indent=1))
    return plan


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must have this path on every host")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument(
        "--hosts",
        nargs="+",
        required=True,
        metavar="NAME=ADDRESS",
        help="observer, production, snapshot, and several of gateway-N, log-N and worker-N",
    )
    add_arguments(parser)
    arguments = parser.parse_args()
    hosts = dict(host.split("=") for host in arguments.hosts)
    write_plan(arguments.directory.resolve(), arguments.data_directory, hosts, arguments)


if __name__ == "__main__":
    main()

"""Writes a fleet's topology, configuration files, keys and certificates to a new directory."""

import argparse
import json
import subprocess
from pathlib import Path

from gateway.cluster import POLICY

from fleet.schedule import FLEET_PHASES, PHASES
from fleet.topology import CHECKOUT_PORTS, ECHO_PORTS, Ports, Topology, get_listen_address

CHECKOUT_POLICY_FILE = Path(__file__).resolve().parents[2] / "examples/checkout/policy.toml"
PROBE_POLICY = '[inbound."POST /probes/{probe_id}"]\nkeep = ["path.probe_id"]\n'
DEFAULT_RING_BYTES = "64 MiB"
SNAPSHOT_PORT = 7412
DATABASE_PORT = 5433
# The ports of each provider and of its recorder.
PROVIDER_PORTS = {"payment": (9201, 9101), "sms": (9202, 9102)}
CHECKOUT_ENVIRONMENT = {
    "LISTEN_ADDRESS": f"0.0.0.0:{CHECKOUT_PORTS.service}",
    "DATABASE_URL": f"postgresql://shop@127.0.0.1:{DATABASE_PORT}/shop",
    "PAYMENT_URL": f"http://127.0.0.1:{PROVIDER_PORTS['payment'][1]}",
    "SMS_URL": f"http://127.0.0.1:{PROVIDER_PORTS['sms'][1]}",
    "PROVIDER_API_KEY": "unused",
}
CHECKOUT_DATASET = ["--customer-count=200000", "--restaurant-count=2000"]


def format_common_sections(data_directory: str, shard_count: int) -> str:
    return f"""
[cluster]
data_directory = {json.dumps(data_directory)}
credentials_directory = "credentials"
shard_count = {shard_count}
[capture]
session_key = {{ header = "x-customer-id" }}
"""


def format_nodes(ports: Ports, controllers: list[str], logs: list[str], workers: list[str]) -> str:
    text = "".join(f'[worker."{host}"]\n' for host in workers)
    for role, hosts, port in [
        ("controller", controllers, ports.controller),
        ("log", logs, ports.log),
    ]:
        for host in hosts:
            text += f'[{role}."{host}"]\naddress = "{host}:{port}"\n'
            text += f'listen = "{get_listen_address(host, port)}"\n'
    return text


def format_gateway(
    host: str, ports: Ports, upstream_host: str, ring_bytes: str = DEFAULT_RING_BYTES
) -> str:
    return f"""[agent."{host}"]
[gateway."{host}"]
listen = "{get_listen_address(host, ports.gateway)}"
upstream = "http://{upstream_host}:{ports.service}"
agent = "{host}"
proxy = {{ thread_count = 1, ring_bytes = "{ring_bytes}" }}
"""


def format_echo_config(topology: Topology, ring_bytes: str, max_lag: str = "10m") -> str:
    program = json.dumps(str(topology.get_program("http_load")))
    text = format_common_sections(f"{topology.data_directory}/echo", topology.shard_count)
    text += f"""[replay]
candidate = "echo"
control = "echo"
sandboxes_per_shard = {topology.sandboxes_per_shard}
max_lag = "{max_lag}"
[service.echo]
command = [{program}, "serve", "127.0.0.1:{ECHO_PORTS.service}"]
mounts = [{program}]
port = {ECHO_PORTS.service}
environment.TOKIO_WORKER_THREADS = "1"
"""
    text += format_nodes(ECHO_PORTS, topology.controllers, topology.logs, topology.workers)
    for host in [*topology.gateways, topology.observer]:
        text += format_gateway(host, ECHO_PORTS, host, ring_bytes)
    return text


def format_checkout_config(topology: Topology, production: str, worker_count: int) -> str:
    """Each of `worker_count` workers gets as many partitions as it has when all are running."""
    partition_count = (
        topology.checkout_partition_count * worker_count // len(topology.checkout_workers)
    )
    program = json.dumps(str(topology.get_program("shadowtee-example")))
    shard_count = topology.checkout_shard_count
    text = format_common_sections(f"{topology.data_directory}/checkout", shard_count)
    text += f"""[database]
source_url = "{CHECKOUT_ENVIRONMENT["DATABASE_URL"]}"
addresses = ["127.0.0.1:{DATABASE_PORT}"]
snapshot.method = "follow"
snapshot.address = "{production}:{SNAPSHOT_PORT}"
snapshot.listen = "{get_listen_address(production, SNAPSHOT_PORT)}"
[egress]
origins = ["{CHECKOUT_ENVIRONMENT["PAYMENT_URL"]}", "{CHECKOUT_ENVIRONMENT["SMS_URL"]}"]
[replay]
candidate = "v2"
control = "v1"
sandboxes_per_shard = {partition_count // shard_count}
[agent."{production}"]
idle_priority = false
"""
    for version in ["v1", "v2"]:
        text += f"""[service.{version}]
command = [{program}, "checkout", "--version", "{version}"]
mounts = [{program}]
port = {CHECKOUT_PORTS.service}
readiness_path = "/health"
"""
        text += f'migration_command = [{program}, "migrate"]\n' if version == "v2" else ""
        for name, value in CHECKOUT_ENVIRONMENT.items():
            text += f'environment.{name} = "{value}"\n'
    for provider, (port, recorder_port) in PROVIDER_PORTS.items():
        text += f"""[recorder.{provider}]
listen = "127.0.0.1:{recorder_port}"
upstream = "http://127.0.0.1:{port}"
agent = "{production}"
"""
    text += format_nodes(
        CHECKOUT_PORTS, [topology.observer], topology.checkout_logs, topology.checkout_workers
    )
    for host in topology.gateways:
        text += format_gateway(host, CHECKOUT_PORTS, production)
    return text


def write_deployment(topology: Topology, directory: Path, config: str, policy: str) -> None:
    directory.mkdir(parents=True)
    (directory / "shadowtee.toml").write_text(config)
    (directory / "policy.toml").write_text(policy)
    command = [topology.get_program("shadowtee"), "init", directory]
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


def write_fleet(topology: Topology, directory: Path, ring_bytes: str) -> None:
    echo_directory, config = directory / "echo", format_echo_config(topology, ring_bytes)
    write_deployment(topology, echo_directory, config, POLICY + PROBE_POLICY)
    (echo_directory / "shedding.toml").write_text(format_echo_config(topology, ring_bytes, "10s"))
    (echo_directory / "wrong-key.toml").write_text(config + '[masking]\nkey_file = "wrong.key"\n')
    command = [topology.get_program("shadowtee"), "key", "generate", echo_directory / "wrong.key"]
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    if production := topology.checkout_production:
        config = format_checkout_config(topology, production, len(topology.checkout_workers))
        write_deployment(topology, directory / "checkout", config, CHECKOUT_POLICY_FILE.read_text())
        for phase in PHASES:
            if phase.worker_count and phase.name in topology.phases:
                config = format_checkout_config(topology, production, phase.worker_count)
                (directory / "checkout" / f"{phase.name}.toml").write_text(config)
    topology.save(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, help="copy it to every host afterwards")
    add("--bin-directory", required=True, help="absolute, and the same on every host")
    add("--data-directory", required=True, help="absolute, and the same on every host")
    add("--observer", required=True, metavar="HOST")
    for role in ["controllers", "logs", "workers", "gateways"]:
        add(f"--{role}", nargs="+", required=True, metavar="HOST")
    add("--shard-count", type=int, required=True)
    add("--sandboxes-per-shard", type=int, required=True)
    add("--checkout-production", metavar="HOST", help="without it, the checkout is not run")
    add("--checkout-logs", nargs="+", default=[], metavar="HOST")
    add("--checkout-workers", nargs="+", default=[], metavar="HOST")
    add("--checkout-shard-count", type=int, default=2)
    add("--checkout-partition-count", type=int, default=0, help="with 0, each run chooses")
    add("--checkout-rate", type=int, default=4000, help="requests/s over all gateways")
    add("--peak-rate", type=int, default=1334, help="requests/s for each gateway")
    add("--burst-rate", type=int, default=4000, help="requests/s for each gateway")
    add("--phases", nargs="+", default=FLEET_PHASES, choices=[phase.name for phase in PHASES])
    add("--generator-cpus", nargs="+", type=int, default=[], help="without it, generators sleep")
    add("--ring-bytes", default=DEFAULT_RING_BYTES)
    options = vars(parser.parse_args())
    phases = [phase for phase in PHASES if phase.name in options["phases"]]
    if any(phase.worker_count for phase in phases):
        if "checkout_replay" in options["phases"]:
            parser.error("--phases has both checkout_replay and checkout_replay_N")
        if not options["checkout_partition_count"]:
            parser.error("the phases checkout_replay_N need --checkout-partition-count")
    directory, ring_bytes = options.pop("directory"), options.pop("ring_bytes")
    write_fleet(Topology(**options), directory, ring_bytes)


if __name__ == "__main__":
    main()

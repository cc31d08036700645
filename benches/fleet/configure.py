"""Writes the configuration of a fleet in which every node has a host of its own.

Each node is named after its host. The service is the echo server of the `http_load` example.
"""

import argparse
import json
import subprocess
from pathlib import Path

from gateway.cluster import POLICY

RPC_PORT = 7400
GATEWAY_PORT = 8080
SERVICE_PORT = 9000


def build_config(arguments: argparse.Namespace) -> str:
    program = json.dumps(str(arguments.bin_directory.resolve() / "http_load"))
    text = f"""
[cluster]
data_directory = {json.dumps(arguments.data_directory)}
credentials_directory = "credentials"
shard_count = {arguments.shard_count}
[capture]
session_key = {{ header = "x-customer-id" }}
[replay]
candidate = "echo"
control = "echo"
sandboxes_per_shard = {arguments.sandboxes_per_shard}
[service.echo]
command = [{program}, "serve", "127.0.0.1:{SERVICE_PORT}"]
mounts = [{program}]
port = {SERVICE_PORT}
"""
    for role in ["controller", "log"]:
        for host in getattr(arguments, role):
            text += f'[{role}."{host}"]\naddress = "{host}:{RPC_PORT}"\n'
            text += f'listen = "0.0.0.0:{RPC_PORT}"\n'
    for host in arguments.worker:
        text += f'[worker."{host}"]\n'
    for host in arguments.gateway:
        text += f"""[agent."{host}"]
idle_priority = false
[gateway."{host}"]
listen = "127.0.0.1:{GATEWAY_PORT}"
upstream = "http://127.0.0.1:{SERVICE_PORT}"
agent = "{host}"
proxy.thread_count = 1
"""
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="copy it to every host afterwards")
    parser.add_argument("--bin-directory", type=Path, required=True, help="the same on every host")
    parser.add_argument("--data-directory", required=True)
    parser.add_argument("--shard-count", type=int, required=True)
    parser.add_argument("--sandboxes-per-shard", type=int, required=True)
    for role in ["controller", "log", "worker", "gateway"]:
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    (arguments.directory / "shadowtee.toml").write_text(build_config(arguments))
    (arguments.directory / "policy.toml").write_text(POLICY)
    subprocess.run([arguments.bin_directory / "shadowtee", "init", arguments.directory], check=True)


if __name__ == "__main__":
    main()

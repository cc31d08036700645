"""Runs the whole check on this machine, with one network namespace for each host. It needs root."""

import argparse
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from promises import configure

HOST_NAMES = [
    *("observer", "production", "snapshot", "log-4"),
    *(f"{role}-{number}" for role in ("gateway", "log", "worker") for number in (1, 2, 3)),
]
SET_UP_SECONDS = 35


def create_network(hosts: dict[str, str]) -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise RuntimeError("the network namespace has an interface other than lo")
    Path("/run/netns").mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
    commands = ["link add switch up type bridge"]
    for host, address in hosts.items():
        commands += [
            f"netns add {host}",
            f"link add {host} up master switch type veth peer name eth0 netns {host}",
            f"-n {host} address add {address}/24 dev eth0",
            f"-n {host} link set eth0 up",
            f"-n {host} link set lo up",
        ]
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def run_hosts(arguments: argparse.Namespace, scratch_directory: Path) -> None:
    hosts = {name: f"192.0.2.{index + 1}" for index, name in enumerate(HOST_NAMES)}
    create_network(hosts)
    plan = configure.write_plan(
        scratch_directory / "plan", scratch_directory / "data", hosts, arguments
    )
    start_time = time.time() + SET_UP_SECONDS
    processes = []
    for host in hosts:
        module = ["promises.observer"] if host == "observer" else ["promises.host", "--name", host]
        command = ["nsenter", f"--net=/run/netns/{host}", sys.executable, "-m", *module]
        command += [plan.directory, f"--start-time={start_time}"]
        command += [f"--output-directory={arguments.output_directory / host}"]
        processes.append(subprocess.Popen(command))
    processes[0].wait()
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, default=Path("target/promise-check"))
    parser.add_argument("--scratch-directory", type=Path, help=argparse.SUPPRESS)
    configure.add_arguments(parser)
    arguments = parser.parse_args()
    if arguments.scratch_directory:
        run_hosts(arguments, arguments.scratch_directory)
        return
    if (arguments.output_directory / "observer/plan.json").exists():
        shutil.rmtree(arguments.output_directory)
    with tempfile.TemporaryDirectory(prefix="promises-") as scratch_directory:
        os.chmod(scratch_directory, 0o755)
        # Every process ends with the PID namespace.
        command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        # As PID 1, the shell reaps the sandboxes' orphans, which would exhaust the process IDs.
        command += ["bash", "-c", '"$@"; exit', "init", sys.executable]
        command += ["-m", "promises", *sys.argv[1:], "--scratch-directory", scratch_directory]
        subprocess.run(command, check=True)
    sys.exit(subprocess.call([sys.executable, "-m", "promises.check", arguments.output_directory]))


if __name__ == "__main__":
    main()

"""Runs every host of a topology on this machine. Its hosts must be loopback addresses."""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from fleet.topology import Topology


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="from `fleet.configure`")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--startup-seconds", type=float, default=30)
    arguments = parser.parse_args()
    start_time = time.time() + arguments.startup_seconds
    hosts = []
    for name in Topology.load(arguments.directory).list_hosts():
        command = [sys.executable, "-m", "fleet.host", str(arguments.directory), f"--name={name}"]
        command.append(f"--start-time={start_time}")
        command.append(f"--output-directory={arguments.output_directory / name}")
        hosts.append(subprocess.Popen(command))
    sys.exit(max(abs(host.wait()) for host in hosts))


if __name__ == "__main__":
    main()

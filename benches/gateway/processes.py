"""Child processes that are pinned to cores, measured through /proc and killed on exit."""

import os
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from tests.harness.cluster import wait_until

REPOSITORY = Path(__file__).resolve().parents[2]
RELEASE_DIRECTORY = REPOSITORY / "target/release"
SHADOWTEE = RELEASE_DIRECTORY / "shadowtee"
HTTP_LOAD = RELEASE_DIRECTORY / "examples/http_load"

Command = Sequence[str | Path | int | float]


@dataclass(frozen=True)
class Cores:
    """The cores of each role. `downstream` is the cluster, or the target of a mirror."""

    proxy: list[int]
    agent: list[int]
    load: list[int]
    upstream: list[int]
    downstream: list[int]


def pin_command(command: Command, cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


@dataclass(frozen=True)
class Process:
    """A process group."""

    pid: int

    def send_signal(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.pid, number)

    def list_directories(self) -> list[Path]:
        """Returns the /proc directories of the process and its children, such as nginx's worker."""
        children = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split()
        return [Path(f"/proc/{pid}") for pid in [self.pid, *children]]

    def read_cpu_seconds(self) -> float:
        paths = [path for root in self.list_directories() for path in root.glob("task/*/schedstat")]
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def read_resident_mib(self) -> float:
        statistics = [(root / "statm").read_text().split() for root in self.list_directories()]
        return sum(int(fields[1]) for fields in statistics) * os.sysconf("SC_PAGE_SIZE") / 2**20


@contextmanager
def run_process(command: Command, cores: list[int], output_file: Path) -> Iterator[Process]:
    with output_file.open("ab") as output:
        arguments = pin_command(command, cores)
        child = subprocess.Popen(arguments, stdout=output, stderr=output, process_group=0)
    process = Process(child.pid)
    try:
        yield process
    finally:
        process.send_signal(signal.SIGKILL)
        child.wait()


def wait_for_port(port: int) -> None:
    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_until(f"a listener on port {port}", is_listening, interval=0.05)

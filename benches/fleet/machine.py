"""The processes of one host, and their resource usage."""

import json
import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from replay.causes import LOG_FILTER

from fleet.topology import Topology
from tests.harness.host import Host

COMMAND_TIMEOUT_SECONDS = 20
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class Machine(Host):
    def __init__(self, name: str, topology: Topology, fleet_directory: Path) -> None:
        super().__init__(Path(topology.data_directory) / "hosts" / name)
        self.directory.mkdir(parents=True)
        self.name = name
        self.topology = topology
        self.fleet_directory = fleet_directory
        self.processes: dict[str, subprocess.Popen[str]] = {}
        # The kind and the last known CPU time of each process, including those that have exited.
        self.tick_counts: dict[int, tuple[str, int]] = {}

    def start_process(self, name: str, *command: Any, **options: Any) -> None:
        self.processes[name] = self.start(name, *command, stop_signal=signal.SIGKILL, **options)

    def build_command(self, config: str, *arguments: Any) -> list[str]:
        """`config` is a deployment, or a file in its directory as in `echo/shedding.toml`."""
        path = self.fleet_directory / (config if "/" in config else f"{config}/shadowtee.toml")
        command = [self.topology.get_program("shadowtee"), *arguments, "--config", path]
        return list(map(str, command))

    def start_node(self, config: str, role: str) -> None:
        name = f"{config.partition('/')[0]}-{role}"
        command = self.build_command(config, role, "--name", self.name)
        self.start_process(name, *command, environment={"SHADOWTEE_LOG": LOG_FILTER})

    def query(self, config: str, *arguments: Any) -> Any:
        """Returns a command's JSON output, or None if the cluster does not answer."""
        command = self.build_command(config, *arguments, "--json")
        with suppress(subprocess.TimeoutExpired):
            result = subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)
            return json.loads(result.stdout or "null")
        return None

    def list_log_lines(self, process: str, text: str) -> list[tuple[float, str]]:
        """Returns each line with `text` that `process` has logged, with its Unix time."""
        lines = (self.directory / f"{process}.log").read_text(errors="replace").splitlines()
        return [
            (datetime.fromisoformat(line.split()[0]).timestamp(), line)
            for line in lines
            if text in line and line[:4].isdigit()
        ]

    def read_usage(self) -> dict[str, Any]:
        """Returns cumulative CPU seconds and network bytes, and each process's peak memory."""
        peak_mib = {}
        # The nodes come last, so that their names replace `harness`.
        roots = {"harness": os.getpid()} | {
            name: it.pid for name, it in list(self.processes.items())
        }
        for name, root_pid in roots.items():
            for pid in list_process_tree(root_pid):
                with suppress(FileNotFoundError, ProcessLookupError):
                    program, tick_count = read_cpu_ticks(pid)
                    kind = name if pid == root_pid else f"{name}/{program}"
                    self.tick_counts[pid] = kind, tick_count
            with suppress(FileNotFoundError, IndexError):
                status = Path(f"/proc/{root_pid}/status").read_text()
                peak_mib[name] = int(status.split("VmHWM:")[1].split()[0]) // 1024
        cpu_seconds: Counter[str] = Counter()
        for kind, tick_count in self.tick_counts.values():
            cpu_seconds[kind] += tick_count
        cpu_seconds["hosts' programs"] = cpu_seconds.total()
        user, nice, system, idle, io_wait, irq, softirq, steal = map(
            int, Path("/proc/stat").read_text().split()[1:9]
        )
        cpu_seconds["hosts"] = user + nice + system + irq + softirq
        cpu_seconds["hosts' I/O wait"], cpu_seconds["hosts' steal time"] = io_wait, steal
        cpu_seconds["hosts' idle time"] = idle
        devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        return {
            "time": time.time(),
            "cpu_seconds": {key: n / CLOCK_TICKS_PER_SECOND for key, n in cpu_seconds.items()},
            "peak_mib": peak_mib,
            # A tunnel and the device under it count the same bytes.
            "sent_bytes": max((int(row[9]) for row in devices if row[0] != "lo:"), default=0),
        }


def list_process_tree(pid: int) -> Iterator[int]:
    yield pid
    with suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(FileNotFoundError, ProcessLookupError):
                for child in path.read_text().split():
                    yield from list_process_tree(int(child))


def read_cpu_ticks(pid: int) -> tuple[str, int]:
    """Returns the name of the process's program, and its user and system time."""
    head, _, tail = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
    return head.partition("(")[2], sum(map(int, tail.split()[11:13]))


def retry_until(deadline: float, action: Callable[[], Any], description: str) -> Any:
    """Repeats `action` until its result is true, and returns that."""
    while not (result := action()):
        if time.time() > deadline:
            raise TimeoutError(f"{description} did not succeed before the deadline")
        time.sleep(0.5)
    return result

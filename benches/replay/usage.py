"""Samples the CPU time and memory of this process's descendants, including those that exit."""

import contextlib
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.1
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

# Returns a process's kind, given its command line and its parent's kind.
Classifier = Callable[[str, str], str]


@dataclass(frozen=True)
class ProcessStatus:
    """Fields of `/proc/PID/stat`."""

    parent_pid: int
    # The CPU time of the descendants that were waited for.
    reaped_seconds: float


def read_status(pid: int) -> ProcessStatus:
    fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    reaped_ticks = int(fields[13]) + int(fields[14])
    return ProcessStatus(int(fields[1]), reaped_ticks / TICKS_PER_SECOND)


def read_cpu_seconds(pid: int) -> float:
    """Read the clock that `clock_getcpuclockid(3)` returns, which is not rounded to ticks."""
    return time.clock_gettime(~pid << 3 | 2)


def read_proportional_mib(pid: int) -> float:
    """Return the PSS, which divides a shared page among its processes, or 0 after an exit."""
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(int(line.split()[1]) for line in lines if line.startswith("Pss:")) / 1024


@dataclass
class Process:
    """A process as of its last sample."""

    parent: "Process | None"
    kind: str
    own_seconds: float = 0
    reaped_seconds: float = 0


class UsageMonitor:
    """Adds up CPU time by kind of process.

    A parent's counter of reaped children lacks the processes that end with their PID namespace,
    and samples lack short processes. So each process counts with its last sample, and the part of
    a parent's counter that its exited children's samples do not explain counts for the parent.
    """

    def __init__(self, classify_process: Classifier) -> None:
        self.classify_process = classify_process
        self.lock = threading.Lock()
        self.root = Process(None, "")
        self.running: dict[int, Process] = {}
        # Every sampled descendant. A parent precedes its children.
        self.processes: list[Process] = []
        self.listed_pids: set[int] = set()

    @contextlib.contextmanager
    def sample_continuously(self) -> Iterator[None]:
        stop_event = threading.Event()

        def run_sampler() -> None:
            while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                with self.lock:
                    self.take_sample()

        with ThreadPoolExecutor() as executor:
            sampler = executor.submit(run_sampler)
            try:
                yield
            finally:
                stop_event.set()
            sampler.result()

    def add_new_processes(self) -> None:
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()}
        statuses = {}
        for pid in pids - self.listed_pids:
            with contextlib.suppress(OSError):
                statuses[pid] = read_status(pid)
        self.listed_pids = pids
        parents = self.running | {os.getpid(): self.root}
        while parents:
            parents = {
                pid: Process(parent, parent.kind)
                for pid, status in statuses.items()
                if (parent := parents.get(status.parent_pid))
            }
            self.running |= parents
            self.processes += parents.values()

    def take_sample(self) -> None:
        self.add_new_processes()
        for pid, process in list(self.running.items()):
            try:
                own_seconds = read_cpu_seconds(pid)
                if own_seconds <= process.own_seconds:
                    continue
                process.own_seconds = own_seconds
                process.reaped_seconds = read_status(pid).reaped_seconds
                command = Path(f"/proc/{pid}/cmdline").read_text(errors="replace")
            except OSError:
                del self.running[pid]
                continue
            # `exec` changes the command line, and a zombie has none.
            if command and process.parent:
                command = command.replace("\0", " ")
                process.kind = self.classify_process(command, process.parent.kind)

    def measure_cpu_seconds(self) -> dict[str, float]:
        """Return the CPU time of each kind since its processes started."""
        totals: dict[str, float] = defaultdict(float)
        # By the `id` of a process, the time that was counted for its exited children's trees.
        counted_seconds: dict[int, float] = defaultdict(float)
        with self.lock:
            self.take_sample()
            running_ids = set(map(id, self.running.values()))
            for process in reversed(self.processes):
                child_seconds = counted_seconds[id(process)]
                seconds = process.own_seconds + max(process.reaped_seconds - child_seconds, 0)
                totals[process.kind] += seconds
                if id(process) not in running_ids:
                    counted_seconds[id(process.parent)] += seconds + child_seconds
        return dict(totals)

    @contextlib.contextmanager
    def measure_interval(self) -> Iterator[dict[str, float]]:
        """Yield a dictionary that receives each kind's CPU time in the block when it ends."""
        initial_seconds = self.measure_cpu_seconds()
        increments: dict[str, float] = {}
        yield increments
        for kind, seconds in self.measure_cpu_seconds().items():
            increments[kind] = seconds - initial_seconds.get(kind, 0)

    def measure_memory_mib(self, kinds: Container[str]) -> float:
        with self.lock:
            pids = [pid for pid, process in self.running.items() if process.kind in kinds]
        return sum(map(read_proportional_mib, pids))

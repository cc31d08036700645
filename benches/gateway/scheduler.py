"""Runs cases side by side, each on cores of its own and in a network namespace of its own."""

import itertools
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import asdict

from gateway.cases import Case
from gateway.measure import Result
from gateway.processes import Cores, pin_command


def assign_cores(case: Case, core_ids: list[int]) -> Cores:
    """Roles share cores if `core_ids` has fewer than the case needs."""
    remaining = itertools.cycle(core_ids)
    counts = case.core_counts.items()
    return Cores(**{role: list(itertools.islice(remaining, count)) for role, count in counts})


def run_case(case: Case, cores: Cores, seconds: float) -> Result:
    """The network namespace has only `lo`, which allows fixed ports and packet filters."""
    user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
    job = json.dumps({"case": asdict(case), "cores": asdict(cores), "seconds": seconds})
    command = ["unshare", "--net", *user_flags, sys.executable, "-B", "-m", "gateway.measure", job]
    output = subprocess.check_output(pin_command(command, cores.downstream or cores.upstream))
    return Result(**json.loads(output))


def run_cases(cases: list[Case], seconds: float) -> Iterator[tuple[Case, Result]]:
    """Starts the cases in order as cores become free, and yields them as they finish."""
    free_cores = sorted(os.sched_getaffinity(0))
    total_count = len(free_cores)
    running: dict[Future[Result], tuple[Case, list[int]]] = {}

    def wait_for_results() -> Iterator[tuple[Case, Result]]:
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            case, core_ids = running.pop(future)
            free_cores.extend(core_ids)
            yield case, future.result()

    with ThreadPoolExecutor(total_count) as executor:
        for case in cases:
            core_count = min(sum(case.core_counts.values()), total_count)
            while len(free_cores) < core_count:
                yield from wait_for_results()
            core_ids = [free_cores.pop(0) for _ in range(core_count)]
            future = executor.submit(run_case, case, assign_cores(case, core_ids), seconds)
            running[future] = (case, core_ids)
        while running:
            yield from wait_for_results()

"""Builds the dev profile, installs the tests' dependencies and runs every suite of `make test`.

Each step's output is in target/steps. That of a failed step is also printed at the end.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path

OUTPUT_DIRECTORY = Path("target/steps")
FAILURE_LINE_COUNT = 400
PYTHON = ".tools/python/bin/python -B"
ISOLATED = "scripts/run-isolated env PYTHONPATH=tests"
PROGRAM = "target/debug/shadowtee"
ALL_CORES = sorted(os.sched_getaffinity(0))
# With fewer cores, the suites run one after another, each on all of them.
MIN_PARTITIONED_CORE_COUNT = 24
# Each group's relative share of the cores, and its commands by the names of their steps.
SUITE_GROUPS = [
    (
        10,
        {
            "rust": "cargo nextest run --workspace --locked",
            "doctests": "cargo test --doc --workspace --locked",
        },
    ),
    (16, {"cases": f"{PYTHON} -m pytest tests/cases"}),
    (
        6,
        {
            "accuracy": f"{ISOLATED} {PYTHON} tests/accuracy/run.py --short"
            " --program-directory target/debug",
            "faults": f"{ISOLATED} {PYTHON} -m faults --size short --program {PROGRAM}",
            "formats": f"{ISOLATED} SHADOWTEE_LOG=error {PYTHON} -m formats --program {PROGRAM}",
            "scoring": f"PYTHONPATH=tests/accuracy {PYTHON} -m unittest test_scoring",
            "bench-units": f"PYTHONPATH=benches {PYTHON} -m unittest replay.test_usage"
            " fleet.test_scoring",
        },
    ),
]


@dataclass
class Step:
    name: str
    command: str
    cores: list[int] = field(default_factory=lambda: ALL_CORES)
    exit_status: int | None = None
    seconds: float = 0

    @property
    def log_path(self) -> Path:
        return OUTPUT_DIRECTORY / f"{self.name}.log"

    def run_command(self) -> None:
        print(f"start  {self.name}: {self.command}\n", end="", flush=True)
        start_time = time.monotonic()
        with self.log_path.open("w") as log_file:
            self.exit_status = subprocess.call(
                ["taskset", "--cpu-list", ",".join(map(str, self.cores)), "sh", "-c", self.command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
            )
        self.seconds = time.monotonic() - start_time
        print(f"{self.format_result()}\n{self.read_last_lines(1)[:300]}\n", end="", flush=True)

    def format_result(self) -> str:
        result = "FAILED" if self.exit_status else "ok"
        return f"{result:6} {self.name:14}{self.seconds:5.0f} s on {len(self.cores)} cores"

    def read_last_lines(self, line_count: int) -> str:
        lines = self.log_path.read_text(errors="replace").strip().splitlines()
        return "\n".join(line[:2000] for line in lines[-line_count:])


def run_sequences(sequences: list[list[Step]]) -> list[Step]:
    """Run `sequences` concurrently, and the steps of each in order. Return all steps."""
    with ThreadPoolExecutor(len(sequences)) as executor:
        list(executor.map(lambda steps: list(map(Step.run_command, steps)), sequences))
    return [step for steps in sequences for step in steps]


def plan_suites() -> list[list[Step]]:
    """Give each group its own cores, so that no suite's load affects another's timing."""
    if len(ALL_CORES) < MIN_PARTITIONED_CORE_COUNT:
        return [[Step(*item) for _, commands in SUITE_GROUPS for item in commands.items()]]
    offsets = list(accumulate((weight for weight, _ in SUITE_GROUPS), initial=0))
    bounds = pairwise(offset * len(ALL_CORES) // offsets[-1] for offset in offsets)
    return [
        [Step(name, command, ALL_CORES[start:end]) for name, command in commands.items()]
        for (_, commands), (start, end) in zip(SUITE_GROUPS, bounds, strict=True)
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lint", action="store_true", help="run the linters during the build")
    arguments, start_time = parser.parse_args(), time.monotonic()
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)

    build = Step("build", "make test-build")
    installation = Step("installation", "make test-dependencies")
    preparation = [[installation], [build]]
    if arguments.lint:
        preparation[0].append(Step("lint-scripts", "make lint-scripts"))
        preparation.append([Step("lint-rust", "make lint-rust")])
    steps = run_sequences(preparation)
    if build.exit_status == installation.exit_status == 0:
        steps += run_sequences(plan_suites())

    failed_steps = [step for step in steps if step.exit_status]
    for step in failed_steps:
        print(f"\n===== {step.name} exited with {step.exit_status}; the end of {step.log_path}:")
        print(step.read_last_lines(FAILURE_LINE_COUNT))
    print("\n===== Steps", *(step.format_result() for step in steps), sep="\n")
    print(
        f"{len(failed_steps)} of {len(steps)} steps failed in {time.monotonic() - start_time:.0f} s"
    )
    return 1 if failed_steps else 0


if __name__ == "__main__":
    sys.exit(main())

"""Starts the log and the controller on a stored data directory, and reads everything back."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

NODE_NAMES = ["log-1", "log-2", "log-3", "controller-1"]
RUN_IDS = ["1", "2"]
TIMEOUT_SECONDS = 180
REPORT_KEYS = ["ledger", "verdicts", "differences", "routes", "refusals"]


def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.2)


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory

    def edit_config(self, old_text: str, new_text: str) -> None:
        path = self.directory / "shadowtee.toml"
        text = path.read_text()
        if old_text not in text:
            raise ValueError(f"{path} does not contain {old_text!r}")
        path.write_text(text.replace(old_text, new_text))

    @contextmanager
    def run_nodes(self) -> Iterator[None]:
        processes = [
            subprocess.Popen([self.program, name.split("-")[0], "--name", name], cwd=self.directory)
            for name in NODE_NAMES
        ]

        def has_leaders() -> bool:
            if any(process.poll() is not None for process in processes):
                raise RuntimeError(f"a node cannot open {self.directory}")
            command = [str(self.program), "report", "--run", RUN_IDS[0]]
            return subprocess.run(command, cwd=self.directory, capture_output=True).returncode == 0

        try:
            wait_until("every group has a leader", has_leaders)
            yield
        finally:
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait()

    def read_output(self, arguments: str) -> str:
        command = [str(self.program), *arguments.split()]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def read_lines(self, arguments: str) -> list[Any]:
        return [json.loads(line) for line in self.read_output(arguments).splitlines()]

    def read_contents(self) -> dict[str, Any]:
        # `apply` activates the fingerprint that this build computes from the stored key and policy.
        self.read_output("apply")
        contents = {
            "fingerprint": json.loads(self.read_output("apply --json"))["fingerprint"],
            "captures": self.read_lines("capture export"),
            "generations": json.loads(self.read_output("snapshot list --json")),
        }
        for run_id in RUN_IDS:
            report = json.loads(self.read_output(f"report --run {run_id} --json"))
            contents[f"report {run_id}"] = {key: report[key] for key in REPORT_KEYS}
            contents[f"verdicts {run_id}"] = self.read_lines(
                f"report --run {run_id} --format jsonl"
            )
        return contents

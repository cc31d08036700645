"""Starts the log and the controller on a stored data directory, and reads everything back."""

import json
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, wait_until
from harness.host import Host

NODE_NAMES = ["log-1", "log-2", "log-3", "controller-1"]
RUN_IDS = ["1", "2"]
REPORT_KEYS = ["ledger", "verdicts", "differences", "routes", "refusals"]


class StoredCluster(Cluster):
    def __init__(self, program: Path, directory: Path) -> None:
        super().__init__(Host(directory), program)

    def edit_config(self, old_text: str, new_text: str) -> None:
        path = self.directory / "shadowtee.toml"
        text = path.read_text()
        if old_text not in text:
            raise ValueError(f"{path} does not contain {old_text!r}")
        path.write_text(text.replace(old_text, new_text))

    @contextmanager
    def run_nodes(self) -> Iterator[None]:
        def has_leaders() -> bool:
            if any(process.poll() is not None for process in processes):
                logs = "".join(path.read_text() for path in self.directory.glob("*.log"))
                raise RuntimeError(f"a node cannot open {self.directory}:\n{logs}")
            return self.try_command(f"report --run {RUN_IDS[0]}") is not None

        with self.host:
            processes = [
                self.start_node(name.split("-")[0], name, signal.SIGTERM) for name in NODE_NAMES
            ]
            wait_until("every group has a leader", has_leaders)
            yield
        for path in self.directory.glob("*.log"):
            path.unlink()

    def read_lines(self, arguments: str) -> list[Any]:
        return [json.loads(line) for line in self.run_command(arguments).splitlines()]

    def wait_for_status(self, key: str) -> Any:
        def read_value() -> Any:
            return json.loads(self.try_command("status --json") or "{}").get(key)

        return wait_until(f"`status` has {key}", read_value)

    def check_fingerprint(self, expected: str) -> None:
        """Waits until this build's agent computes `expected` from the stored key and policy."""
        self.start_node("agent", "edge-1", signal.SIGTERM)
        wait_until(
            f"the agent has the fingerprint {expected}",
            lambda: self.wait_for_status("agents")[0]["fingerprint"] == expected,
        )

    def read_contents(self) -> dict[str, Any]:
        contents = {
            "fingerprint": self.wait_for_status("fingerprint"),
            "captures": self.read_lines("capture export"),
            "generations": self.read_json("snapshot list"),
        }
        for run_id in RUN_IDS:
            report = self.read_json(f"report --run {run_id}")
            contents[f"report {run_id}"] = {key: report[key] for key in REPORT_KEYS}
            contents[f"verdicts {run_id}"] = self.read_lines(
                f"report --run {run_id} --format jsonl"
            )
        return contents

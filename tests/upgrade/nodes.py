"""The processes of a cluster whose nodes run either of two releases."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from harness.cluster import wait_until


def check_equal(description: str, actual: Any, expected: Any) -> None:
    if actual != expected:
        raise AssertionError(f"{description}: {actual!r:.600}, but expected {expected!r:.600}")


@dataclass(frozen=True)
class Release:
    program: Path
    config_path: Path

    def run_command(self, arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.program, *arguments.split()],
            cwd=self.config_path.parent,
            env={**os.environ, "SHADOWTEE_CONFIG": str(self.config_path)},
            capture_output=True,
            text=True,
        )

    def read_output(self, arguments: str) -> str:
        """Repeats the command until it succeeds."""
        results: list[subprocess.CompletedProcess[str]] = []

        def has_succeeded() -> bool:
            results[:] = [self.run_command(arguments)]
            return results[0].returncode == 0

        try:
            wait_until(f"`{arguments}` succeeds", has_succeeded)
        except TimeoutError as error:
            error.add_note(results[0].stdout + results[0].stderr)
            raise
        return results[0].stdout

    def read_json(self, arguments: str) -> Any:
        return json.loads(self.read_output(f"{arguments} --json"))

    def read_lines(self, arguments: str) -> list[Any]:
        return [json.loads(line) for line in self.read_output(arguments).splitlines()]

    def with_tiering(self, program: Path) -> "Release":
        """Returns `program` with this configuration and a short `tier_after`."""
        text = self.config_path.read_text().replace("[storage]\n", '[storage]\ntier_after = "5s"\n')
        config_path = self.config_path.with_name("upgraded.toml")
        config_path.write_text(text)
        return Release(program, config_path)


class Nodes:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in reversed(self.processes.values()):
            process.terminate()
            process.wait()

    def start_process(self, name: str, command: list[str]) -> None:
        with (self.directory / f"{name}.output").open("a") as output:
            self.processes[name] = subprocess.Popen(command, stdout=output, stderr=output)

    def start_node(self, name: str, release: Release) -> None:
        """Starts the node `ROLE-NUMBER`."""
        arguments = [name.split("-")[0], "--name", name, "--config", str(release.config_path)]
        self.start_process(name, [str(release.program), *arguments])

    def replace_node(self, name: str, release: Release) -> None:
        self.check_processes()
        self.processes[name].terminate()
        self.processes[name].wait()
        self.start_node(name, release)

    def check_processes(self) -> None:
        names = [name for name, process in self.processes.items() if process.poll() is not None]
        check_equal("the processes that exited", names, [])

    def wait_for_objects(self, timestamp: int) -> None:
        """Waits until every replica has an object that starts after `timestamp`."""

        def has_object(directory: Path) -> bool:
            return any(int(path.name[:20]) > timestamp for path in directory.glob("*.object"))

        def is_tiered() -> bool:
            self.check_processes()
            directories = list(self.directory.glob("data/log/*/shard-*-objects"))
            return bool(directories) and all(map(has_object, directories))

        wait_until("the captures are tiered", is_tiered)

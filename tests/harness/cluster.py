"""A cluster that is driven only through `shadowtee.toml` and the public commands."""

import json
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from .host import Host

TIMEOUT_SECONDS = 120
# A query that takes longer is repeated, and may then reach another node.
QUERY_TIMEOUT_SECONDS = 10
EXPORT_TIMEOUT_SECONDS = 300

T = TypeVar("T")


def wait_until(description: str, poll: Callable[[], T | None], interval: float = 0.2) -> T:
    """Returns the first result of `poll` that is true."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := poll()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {TIMEOUT_SECONDS} s of waiting for: {description}")
        time.sleep(interval)
    return value


def write_fixed_key(directory: Path) -> None:
    """Creates or replaces `masking.key` in `directory`, so that tokens are equal in every run."""
    path = directory / "masking.key"
    path.touch(mode=0o600)
    path.write_bytes(Path(__file__).with_name("fixed.key").read_bytes())


class Cluster:
    """The cluster that `shadowtee.toml` in the directory of `host` describes."""

    def __init__(self, host: Host, program: Path) -> None:
        self.host, self.program, self.directory = host, program, host.directory

    def write_file(self, name: str, text: str) -> None:
        (self.directory / name).write_text(text)

    def start_node(
        self, role: str, name: str, stop_signal: int = signal.SIGKILL
    ) -> subprocess.Popen[str]:
        """Starts a node with its output in `ROLE.log`. The host stops it on exit."""
        return self.host.start(role, self.program, role, "--name", name, stop_signal=stop_signal)

    def start_all_nodes(self, *options: str) -> subprocess.Popen[str]:
        """Starts `shadowtee up`, and returns it once the cluster is ready."""
        command = [self.program, "up", "--json", *options]
        process = self.host.start("up", *command, stdout=subprocess.PIPE)
        if not (process.stdout and process.stdout.readline()):
            raise RuntimeError((self.directory / "up.log").read_text())
        return process

    def run_command(self, arguments: str) -> str:
        """Returns the command's stdout. Raises RuntimeError unless its exit status is 0."""
        return self.host.run(self.program, *arguments.split())

    def read_json(self, arguments: str) -> Any:
        return json.loads(self.run_command(f"{arguments} --json"))

    def try_command(self, arguments: str, timeout: float = TIMEOUT_SECONDS) -> str | None:
        """Returns the command's stdout, or None if it reports an error or exceeds `timeout`."""
        try:
            with (self.directory / "commands.log").open("a") as log:
                result = subprocess.run(
                    [self.program, *arguments.split()],
                    cwd=self.directory,
                    stdout=subprocess.PIPE,
                    stderr=log,
                    text=True,
                    timeout=timeout,
                    check=False,
                )
        except subprocess.TimeoutExpired:
            return None
        return result.stdout if result.returncode in (0, 1) else None

    def repeat_command(self, arguments: str) -> None:
        """Repeats the command until it reports no error."""
        wait_until(f"`shadowtee {arguments}`", lambda: self.try_command(arguments) is not None)

    def query(self, arguments: str, condition: Callable[[Any], object] = lambda _: True) -> Any:
        """Returns the command's first JSON output that meets `condition`, and retries on errors."""

        def read_matches() -> list[Any]:
            output = self.try_command(f"{arguments} --json", QUERY_TIMEOUT_SECONDS)
            return list(filter(condition, [json.loads(output)] if output else []))

        return wait_until(f"an answer to `shadowtee {arguments}`", read_matches)[0]

    def save_output(
        self, arguments: str, file_name: str, timeout: float | None = EXPORT_TIMEOUT_SECONDS
    ) -> Path:
        """Writes the command's stdout to `file_name`. Raises TimeoutError unless it succeeds."""
        path = self.directory / file_name
        with path.open("w") as output:
            command = ["timeout", str(timeout or 0), str(self.program), *arguments.split()]
            if status := subprocess.call(command, cwd=self.directory, stdout=output):
                raise TimeoutError(f"`shadowtee {arguments}` exited with {status}")
        return path

"""Processes and polling."""

import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
REPOSITORY = Path(__file__).resolve().parents[2]
DEPLOY_DIRECTORY = REPOSITORY / "deploy"
TIMEOUT_SECONDS = 180
POLL_INTERVAL_SECONDS = 0.2


def run_command(*arguments: str | Path) -> str:
    """Returns the standard output. Raises RuntimeError unless the exit status is 0."""
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def start_process(stack: ExitStack, log_path: Path, *arguments: str | Path) -> None:
    """Starts a process that is killed when `stack` closes."""
    with log_path.open("a") as log:
        process = stack.enter_context(subprocess.Popen(arguments, stdout=log, stderr=log))
    stack.callback(process.kill)


def wait_until(description: str, poll: Callable[[], T | None]) -> T:
    """Returns the first true result of `poll`. It retries after OSError and RuntimeError."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    last_error: Exception | None = None
    while time.monotonic() < deadline:
        try:
            if result := poll():
                return result
        except (OSError, RuntimeError) as error:
            last_error = error
        time.sleep(POLL_INTERVAL_SECONDS)
    raise TimeoutError(f"timeout while waiting until {description}; last error: {last_error}")

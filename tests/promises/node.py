"""One supervised process of the product."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from promises.boot import Boot
from promises.plan import Plan
from promises.records import append_record


def list_descendants(process_id: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/task").glob("*/children"):
            children += map(int, path.read_text().split())
    return children + [other for child in children for other in list_descendants(child)]


def read_network_namespace(process_id: int) -> str | None:
    """Returns None if the process has exited."""
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{process_id}/ns/net")
    return None


def send_signal(process_ids: list[int], number: signal.Signals) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


class Node:
    def __init__(self, plan: Plan, host: str, role: str, boot: Boot) -> None:
        self.host, self.role, self.boot = host, role, boot
        self.output_directory = boot.output_directory
        arguments = ["snapshot", "serve"] if role == "snapshot" else [role, "--name", host]
        self.command = plan.build_command(host, *arguments)
        nodes_directory = Path(plan.data_directory, host, "nodes")
        # The directories that a disk fault replaces.
        names = {"snapshot": ["snapshots"], "worker": ["worker", "snapshots"]}.get(role, [role])
        self.directories = [nodes_directory / name for name in names]
        self.is_stopped = False
        self.start()

    def record_event(self, event: str, **fields: object) -> None:
        path = self.output_directory / "events.jsonl"
        append_record(path, host=self.host, role=self.role, event=event, **fields)

    def start(self, *arguments: str) -> None:
        with (self.output_directory / f"{self.role}.log").open("ab") as log:
            command = [*self.boot.command_prefix, *self.command, *arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        self.is_stopped = False
        self.record_event("start")

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.is_stopped = True
        self.process.send_signal(number)
        self.process.wait()

    def restart_if_exited(self) -> None:
        if not self.is_stopped and self.process.poll() is not None:
            self.record_event("unexpected_exit", status=self.process.returncode)
            self.start()

    def list_processes(self, prefix: str) -> list[int]:
        """Returns the descendants whose command line starts with `prefix`."""
        process_ids = []
        for process_id in list_descendants(self.process.pid):
            with contextlib.suppress(OSError):
                if (
                    Path(f"/proc/{process_id}/cmdline")
                    .read_text()
                    .replace("\0", " ")
                    .startswith(prefix)
                ):
                    process_ids.append(process_id)
        return process_ids

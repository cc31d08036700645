"""Pauses a worker's databases while the candidate is in the middle of a request."""

import signal
import sys
import time
from pathlib import Path

from node_cluster import SYSTEM_PYTHON, Cluster, send_signal, wait_until

# The candidate waits while this file is beside its script.
HOLD_FILE_NAME = "hold"
MARKER_PATH = Path("/tmp/held")
PAUSE_SECONDS = 5


def wait_for_pause() -> None:
    """Run in the candidate. It spins, because a sleep would pass in virtual time."""
    hold_path = Path(sys.argv[0]).with_name(HOLD_FILE_NAME)
    if hold_path.exists():
        MARKER_PATH.touch()
    while hold_path.exists():
        pass


def hold_candidate(cluster: Cluster) -> None:
    """Make the candidate's next call of `wait_for_pause` wait."""
    (cluster.directory / "service" / HOLD_FILE_NAME).touch()


def pause_databases(cluster: Cluster, pause_count: int) -> None:
    """Pause every database in each of the candidate's next `pause_count` held executions."""

    def list_markers() -> list[Path]:
        paths = [
            Path(f"/proc/{process.process_id}/root{MARKER_PATH}")
            for process in cluster.list_sandbox_processes()
            if process.command.startswith(SYSTEM_PYTHON)
        ]
        return [path for path in paths if path.exists()]

    for pause_index in range(pause_count):
        for path in wait_until(list_markers, "the candidate to get the request"):
            path.unlink(missing_ok=True)
        process_ids = [
            process.process_id
            for process in cluster.list_sandbox_processes()
            if "postgres" in process.command.partition(" ")[0]
        ]
        assert process_ids, "the worker has no PostgreSQL process"
        send_signal(process_ids, signal.SIGSTOP)
        (cluster.directory / "service" / HOLD_FILE_NAME).unlink()
        time.sleep(PAUSE_SECONDS)
        if pause_index + 1 < pause_count:
            hold_candidate(cluster)
        send_signal(process_ids, signal.SIGCONT)

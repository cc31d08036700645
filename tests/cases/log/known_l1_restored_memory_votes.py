"""L1: a log node whose host is restored with its memory votes with an old disk.

Trigger:  log-1's disk and `/dev/shm` are restored together, as from a virtual machine's snapshot.
          Since that snapshot, only log-1 and log-2 have saved 20 captures. log-2 is down.
Expected: the shard waits for log-2, and keeps every capture.
Actual:   log-1 and log-3 elect a leader, which overwrites the 20 captures.
Cause:    the restored marker (crates/replication/src/store/marker.rs) matches the restored disk.
Control:  only the disk is restored.
"""

import shutil
import time
from pathlib import Path

from deployment import IS_CONTROL, Deployment, HarnessError, run_check

REQUEST_COUNT = 20
ELECTION_TIMEOUT_SECONDS = 20


def check_restored_host():
    with Deployment() as deployment:

        def count_captures():
            return len(deployment.read_json_lines("capture", "export"))

        deployment.start_cluster()
        for name in ("log-1", "log-3"):
            deployment.wait_until_ready("log", name)
        for name in ("log-1", "log-3"):
            deployment.stop_node(name)
        data_directory = deployment.directory / "data/log/log-1"
        links = Path("/dev/shm").glob("shadowtee-replication-*/*/*")
        [marker_directory] = [
            it.parent for it in links if it.resolve().is_relative_to(data_directory)
        ]
        directories = [data_directory] if IS_CONTROL else [data_directory, marker_directory]
        backup_directory = deployment.directory / "backup"
        for path in directories:
            shutil.copytree(path, backup_directory / path.name, symlinks=True)
        deployment.start_node("log", "log-1")
        deployment.wait_until_ready("log", "log-1")
        deployment.send_item_requests(REQUEST_COUNT)
        saved_count = count_captures()
        if saved_count == 0:
            raise HarnessError("no request is saved")
        for name in ("log-1", "log-2"):
            deployment.stop_node(name)
        for path in directories:
            shutil.rmtree(path)
            shutil.copytree(backup_directory / path.name, path, symlinks=True)
        for name in ("log-1", "log-3"):
            deployment.start_node("log", name)
        deadline = time.monotonic() + ELECTION_TIMEOUT_SECONDS
        command = ("ready", "log", "--name", "log-1")
        while deployment.run_command(*command, is_checked=False).returncode != 0:
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
        deployment.start_node("log", "log-2")
        deployment.wait_until_ready("log", "log-3")
        capture_count = count_captures()
        return capture_count == saved_count, f"{saved_count} captures", str(capture_count)


run_check(check_restored_host)

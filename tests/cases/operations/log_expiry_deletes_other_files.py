"""REMOVE-2: the expiry of service logs deletes the files of other programs.

Trigger: a worker's `logs` directory is a symbolic link to a directory that other programs use.
Expected: the worker deletes its expired service log, and no other file.
Cause: `remove_expired_logs` (replay/src/host.rs) did not check that a file is a service log.

--control gives the other file a recent modification time.
"""

import os
import shutil
import time

from deployment import IS_CONTROL, Deployment, run_check, wait_until


def check_expiry():
    with Deployment() as deployment:
        deployment.start_cluster()
        deployment.stop_node("worker-1")
        shared_directory = deployment.directory / "shared-logs"
        shared_directory.mkdir()
        link_path = deployment.directory / "data/worker/worker-1/logs"
        shutil.rmtree(link_path)
        link_path.symlink_to(shared_directory)
        service_path = shared_directory / "run-1-slot-0-candidate.log"
        other_path = shared_directory / "backup.log"
        for path in (service_path, other_path):
            path.write_text("content")
            os.utime(path, (0, 0))
        if IS_CONTROL:
            other_path.touch()
        deployment.start_node("worker", "worker-1")
        wait_until(lambda: not service_path.exists(), "the deletion of the service log")
        time.sleep(1)
        names = os.listdir(shared_directory)
        return names == [other_path.name], f"only {other_path.name}", names


run_check(check_expiry)

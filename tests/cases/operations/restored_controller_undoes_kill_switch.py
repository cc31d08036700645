"""MAINT-3: a restored controller undoes the kill switch without any command.

Trigger: a backup of the controller, `apply --disable`, and a restore of that backup.
Expected: only `apply --enable` resumes copying.
Actual: the agent replaces settings version 2 with version 1, and copies again. `status` has no
problem, although the log knows of version 2.

--control restarts the controller without restoring the backup.
"""

import shutil
import time

from log_cluster import IS_CONTROL, HarnessError, run_test


def copy_stopped_controller(cluster, source, destination):
    cluster.stop_node("controller-1")
    shutil.rmtree(cluster.directory / destination, ignore_errors=True)
    shutil.copytree(cluster.directory / source, cluster.directory / destination)
    cluster.start_node("controller-1")


def count_copies(cluster, label):
    time.sleep(4)
    cluster.send_requests(label, 50)
    time.sleep(2)
    return cluster.get_totals()["copied"]


def check_kill_switch(cluster):
    cluster.start_all()
    copy_stopped_controller(cluster, "data/controller", "backup")
    cluster.run_command("apply", "--disable", must_succeed=True)
    if count_copies(cluster, "disabled"):
        raise HarnessError("`apply --disable` did not stop copying")
    copy_stopped_controller(cluster, "backup", "unused" if IS_CONTROL else "data/controller")
    copied_count = count_copies(cluster, "restored")
    return copied_count == 0, (
        f"expected 0 copies; actual {copied_count}, "
        f"`status` exits with {cluster.run_command('status').returncode}"
    )


run_test(check_kill_switch, shard_count=1)

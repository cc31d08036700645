"""RESTORE-6: the first plain `apply` on a recreated controller undoes the kill switch.

Trigger: `apply --disable`, the loss of the controller's directory, a new controller and a plain
`apply`. The agent runs throughout, and reports its `disabled_version`.
Expected: only `apply --enable` resumes copying.
Actual: every request is copied.
Cause: `restore_kill_switch` (crates/controller/src/methods.rs) does nothing without settings, and
the first settings get the log's version plus 1, which exceeds every `disabled_version`.

--control keeps the controller's directory.
"""

import shutil
import time

from log_cluster import IS_CONTROL, HarnessError, run_test


def count_copies(cluster, label):
    time.sleep(5)
    cluster.send_requests(label, 50)
    time.sleep(3)
    return cluster.get_totals()["copied"]


def check_kill_switch(cluster):
    cluster.start_all()
    cluster.run_command("apply", "--disable", must_succeed=True)
    if count_copies(cluster, "disabled"):
        raise HarnessError("`apply --disable` did not stop copying")
    cluster.stop_node("controller-1")
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "data/controller")
    cluster.start_node("controller-1")
    # The agent sends several heartbeats before the `apply`.
    time.sleep(6)
    print(cluster.run_command("apply", must_succeed=True).stdout)
    copied_count = count_copies(cluster, "recreated")
    return copied_count == 0, (
        f"expected 0 copies; actual {copied_count}, "
        f"`status` exits with {cluster.run_command('status').returncode}"
    )


run_test(check_kill_switch, shard_count=1)

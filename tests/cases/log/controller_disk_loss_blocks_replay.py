"""LOGBUG-18: after the only controller has lost its disk, no capture saved before can be
replayed.

Trigger: the controller is started with an empty disk, and `apply` activates the same key and
policy again.
Expected: a run over the earlier captures compares them. The log, with three replicas, has them
and their fingerprint.
Actual: `run start` refuses with "the masking key or policy changed within the range", which is
not true.
Cause: the policy period starts at the new `apply` whenever the log has any fingerprint, even
the same one (crates/controller/src/state/settings.rs:49,77).

--control restarts the controller with its disk.
"""

import shutil
import time

from log_cluster import IS_CONTROL, format_time, run_test


def check_replay(cluster):
    cluster.start_all()
    start_time = format_time(time.time() - 0.5)
    cluster.send_requests("request", 100)
    cluster.wait_for_settlement()
    end_time = format_time()
    cluster.stop_node("controller-1")
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_node_directory("controller-1"))
    cluster.start_node("controller-1")
    cluster.run_command("apply", must_succeed=True)
    result = cluster.run_command("run", "start", "--from", start_time, "--to", end_time, "--wait")
    return (
        result.returncode == 0,
        f"expected the run to finish; actual exit status {result.returncode}: {result.stderr.strip()!r}",
    )


run_test(check_replay, has_worker=True)

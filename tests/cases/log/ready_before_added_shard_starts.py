"""REVIEW-24: after a disk replacement, `ready` exits with 0 before the node knows of the shards
that a split added.

Trigger: shard 0 is on log-1..3, and a split adds shard 1 on log-4..6. log-1 is paused. log-4
gets an empty disk and starts.
Expected: `ready` exits with 0 once the node "holds every retained entry".
Actual: it exits with 0 while log-4 has no replica of shard 1.
Cause: `ready` checks only the groups that the node lists (commands/ready.rs). An empty node
starts the initial shards, where it is idle, and learns of the others from `poll_topology`
(crates/log/src/client/topology.rs), which asks the nodes one at a time.

--control keeps log-4's `topology` file.
"""

import shutil
import signal
import time

from log_cluster import IS_CONTROL, HarnessError, run_test, wait_until


def check_readiness(cluster):
    cluster.start_all()
    wait_until(
        lambda: cluster.run_command("shard", "split", "--shard-count", "2").returncode == 0,
        "the split",
    )
    cluster.send_requests("saved", 200, rate=200)
    cluster.wait_for_settlement()
    directory = cluster.get_node_directory("log-4")
    if not list((directory / "shard-1").glob("*.open")):
        raise HarnessError("log-4 has no entries of shard 1")
    cluster.processes["log-1"].send_signal(signal.SIGSTOP)
    time.sleep(3)
    cluster.stop_node("log-4")
    topology = (directory / "topology").read_bytes()
    shutil.rmtree(directory)
    if IS_CONTROL:
        directory.mkdir()
        (directory / "topology").write_bytes(topology)
    cluster.start_node("log-4")
    start_time, early_times = time.monotonic(), []
    while (elapsed_seconds := time.monotonic() - start_time) < 8:
        is_ready = cluster.run_command("ready", "log", "--name", "log-4").returncode == 0
        if is_ready and not list((directory / "shard-1").glob("0*")):
            early_times.append(round(elapsed_seconds, 2))
        time.sleep(0.05)
    return not early_times, (
        f"expected no success of `ready` without an entry of shard 1; actual: at {early_times} s"
    )


run_test(check_readiness, log_count=6, shard_count=1)

"""LOGBUG-6: after a long loss of quorum, every capture is dropped for about as long again.
Takes 13 minutes.

Trigger: the hosts of two log nodes are down for 11 minutes, and reboot. The third node, which
is a little behind, is up.
Expected: once the shard has a leader again, captures are saved.
Actual: every capture is dropped as `clock_unsynced`, for the length of the outage minus 500 s.
Cause: the new leader has no clock, and samples the third node, whose error has grown by 100 ppm
of the outage (crates/log/src/server/node_clock.rs:149-169, clock/mod.rs:276). That error
becomes `Handover::max_step` (clock/mod.rs:104), which every agent adds to its bound
(clock/mod.rs:266), and which decays at the same 100 ppm (clock/mod.rs:59).

--control restarts the two nodes without a reboot.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from log_cluster import IS_CONTROL, print_progress, run_test, wait_until

OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", 660))
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 60))


def start_after_reboot(cluster, name):
    """Start node `name` without its restart marker, and with another origin of
    CLOCK_MONOTONIC."""
    for link in Path("/dev/shm").glob("shadowtee-replication-*/*/origin"):
        if link.resolve().name == name:
            shutil.rmtree(link.parent)
    cluster.start_node(name, command_prefix=["unshare", "--time", "--monotonic", "5000"])


def check_capturing(cluster):
    cluster.start_all()
    cluster.send_requests("before", 100)
    print_progress(cluster.wait_for_settlement())
    cluster.stop_node("log-3", signal.SIGKILL)
    time.sleep(1)
    for name in ("log-1", "log-2"):
        cluster.stop_node(name, signal.SIGKILL)
    cluster.start_node("log-3")
    time.sleep(OUTAGE_SECONDS)
    for name in ("log-1", "log-2"):
        cluster.start_node(name) if IS_CONTROL else start_after_reboot(cluster, name)
    wait_until(cluster.get_ledger, "the log")
    start_time, saved_count = time.monotonic(), 0
    while saved_count < 100 and time.monotonic() < start_time + OBSERVATION_SECONDS:
        time.sleep(10)
        previous_count = cluster.wait_for_settlement()["saved"]
        cluster.send_requests("after", 100)
        saved_count = cluster.wait_for_settlement()["saved"] - previous_count
        print_progress(cluster.totals)
    elapsed_seconds = time.monotonic() - start_time
    return saved_count == 100 and elapsed_seconds < 60, (
        f"expected 100 of 100 captures saved within 60 s of the quorum's return; actual {saved_count} after {elapsed_seconds:.0f} s, "
        f"drops {cluster.totals['dropped']}"
    )


run_test(check_capturing, shard_count=1)

"""REVIEW-25: OPERATE-10 remains for a former data directory that only an earlier release has used.

Trigger: log-1's data is moved to another path during its upgrade (stop, copy, start the new
release). While log-3 is down, log-1 and log-2 save 50 captures. Then both are restarted, log-1 by
mistake with the former path, and log-3 returns before log-2.
Expected: "Starting a node with another directory voids the former one's marker."
Actual: log-1 trusts the former directory, and the 50 saved captures are lost.
Cause: `claim_volatile_file` (crates/replication/src/disk.rs) skips a marker without an `.owner`
file, and `OriginFiles::open` (store/origin.rs) claims nothing without an `incarnation` file.

PREVIOUS_SHADOWTEE names the earlier release. --control starts the log on this release.
"""

import os
import shutil
import time

import log_cluster
from log_cluster import IS_CONTROL, HarnessError, run_test, wait_until


def wait_until_ready(cluster, name):
    wait_until(
        lambda: cluster.run_command("ready", "log", "--name", name).returncode == 0,
        f"{name} to be ready",
    )


def check_captures(cluster):
    binary = log_cluster.BINARY
    if not IS_CONTROL:
        log_cluster.BINARY = os.environ["PREVIOUS_SHADOWTEE"]
    for name in cluster.log_names:
        cluster.start_node(name)
    wait_until_ready(cluster, "log-1")
    time.sleep(2)
    for name in cluster.log_names:
        cluster.stop_node(name)
    log_cluster.BINARY = binary
    for name in ("log-2", "log-3"):
        cluster.start_node(name)
    shutil.copytree(cluster.get_node_directory("log-1"), cluster.directory / "moved/log/log-1")
    text = (cluster.directory / "shadowtee.toml").read_text()
    (cluster.directory / "moved.toml").write_text(text + 'cluster.data_directory = "moved"\n')
    cluster.start_node("log-1", "--config", "moved.toml")
    wait_until_ready(cluster, "log-1")
    cluster.log_names = []
    cluster.start_all()
    cluster.stop_node("log-3")
    time.sleep(2)
    cluster.send_requests("saved", 50)
    cluster.wait_for_settlement()
    if len(cluster.export_request_ids()[1]) != 50:
        raise HarnessError("50 captures are not saved")
    for name in ("log-1", "log-2"):
        cluster.stop_node(name)
    for name in ("log-1", "log-3"):
        cluster.start_node(name)
    time.sleep(8)
    cluster.start_node("log-2")
    time.sleep(8)
    result, request_ids = cluster.export_request_ids()
    return len(request_ids) == 50, (
        f"expected 50 captures; actual {len(request_ids)}, export exit status {result.returncode}"
    )


run_test(check_captures, shard_count=1)

"""MAINT-2: after the only log node is replaced, a reboot stops each shard that a split has added.

Trigger: `shard split`, `shard rebalance --drain log-1` onto log-2, the removal of log-1 from the
file, and a reboot of log-2's host.
Expected: `ready log` passes, since every configured node is up.
Actual: the added shard keeps consulting log-1.
Cause: `build_options` (crates/log/src/server/shard_set.rs) keeps the shard's removed founder among
the known nodes, and a sole voter waits for all of those.

--control omits the split.
"""

import glob
import os
import shutil

from log_cluster import IS_CONTROL, HarnessError, get_port, poll_until, run_test, wait_until


def check_reboot(cluster):
    def run_ready():
        return cluster.run_command("ready", "log", "--name", "log-2")

    cluster.start_all()
    if not IS_CONTROL:
        cluster.run_command("shard", "split", "--shard-count", "2", must_succeed=True)
    cluster.send_requests("item", 50)
    cluster.settings["log.log-2.address"] = f'"127.0.0.1:{get_port("log-2")}"'
    cluster.write_configuration()
    cluster.start_node("log-2")
    wait_until(lambda: run_ready().returncode == 0, "log-2")
    cluster.run_command("shard", "rebalance", "--drain", "log-1", must_succeed=True)
    cluster.stop_node("log-1")
    cluster.settings["log.log-1.address"] = None
    cluster.write_configuration()
    cluster.stop_node("log-2")
    links = [link for link in glob.glob("/dev/shm/*/*/origin") if "log/log-2" in os.readlink(link)]
    if not links:
        raise HarnessError("log-2 has no marker directory")
    for link in links:
        shutil.rmtree(os.path.dirname(link))
    cluster.start_node("log-2")
    is_ready = poll_until(lambda: run_ready().returncode == 0, 12)
    print((cluster.directory / "log-2.log").read_text()[-300:])
    return is_ready, f"expected log-2 to be ready; actual {run_ready().stdout.strip() or 'ready'}"


run_test(check_reboot, log_count=1, shard_count=1)

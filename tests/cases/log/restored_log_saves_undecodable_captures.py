"""LOGBUG-17: after the documented restore of a backup, newly saved captures cannot be decoded.

Trigger: a log with one replica is restored from a backup that is older than the current
compression dictionary (which is renewed for as long as the log runs). 300 requests arrive while
the log node is down, and wait in the agent.
Expected: what was saved between the backup and the failure is lost, but the 300 new captures
are readable or dropped.
Actual: the ledger counts them as saved, and `capture export` cannot decode any of them.
Cause: the agent has compressed its queue with a dictionary that the restored log lacks, and a
shard saves a record without checking that its dictionary exists
(crates/log/src/state/append.rs:56-82; crates/agent/src/agent.rs:393).

--control takes the backup after the dictionary was trained.
"""

import shutil
import time

from log_cluster import IS_CONTROL, HarnessError, format_time, run_test, wait_until

NEW_COUNT = 300


def check_new_captures(cluster):
    directory, backup_directory = cluster.get_node_directory("log-1"), cluster.directory / "backup"

    def create_backup():
        cluster.stop_node("log-1")
        shutil.copytree(directory, backup_directory)
        cluster.start_node("log-1")

    cluster.start_all()
    if not IS_CONTROL:
        create_backup()
    cluster.send_requests("old", 1000, rate=500, padding_bytes=8)
    wait_until(
        lambda: "is_better=true" in (cluster.directory / "log-1.log").read_text(), "a dictionary"
    )
    time.sleep(1.5)
    if IS_CONTROL:
        create_backup()
        time.sleep(1.5)
    cluster.stop_node("log-1")
    start_time = format_time()
    cluster.send_requests("new", NEW_COUNT, padding_bytes=8)
    time.sleep(0.5)
    shutil.rmtree(directory)
    shutil.copytree(backup_directory, directory)
    cluster.start_node("log-1")
    time.sleep(4)
    result, request_ids = cluster.export_request_ids("--from", start_time)
    if result.returncode > 1:
        raise HarnessError(result.stderr)
    undecodable_count = result.stderr.count("cannot decode")
    print(cluster.get_totals(), result.stderr[:200])
    return undecodable_count == 0, (
        f"expected no undecodable capture; actual {undecodable_count} undecodable and {len(request_ids)} "
        f"readable of {NEW_COUNT} new captures"
    )


run_test(check_new_captures, log_count=1, shard_count=1)

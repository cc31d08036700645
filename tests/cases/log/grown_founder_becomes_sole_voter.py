"""REVIEW-21: after growth from one log node to three, one corrupt bit on the first node makes it
the only voter again, and saved captures are lost.

Trigger: a log starts on log-1 and grows to three nodes with `shard rebalance`. All three are
killed. One bit flips in an entry of log-1 from before the growth (and after the last checkpoint).
log-1 starts first, with the file that lists all three. log-2 and log-3 follow, intact.
Expected: "the entries after a corrupt one are discarded only once every voter has answered that
it lacks that one", and every saved capture survives.
Actual: log-1 asks no peer, deletes the later entries, elects itself as the only voter and
saves captures on one disk. Either those or the deleted ones are lost once the peers return.
Cause: `fetch_common_entries` (crates/replication/src/log_repair.rs) and `collect_reports`
(startup.rs) call `decide_rejoin` with the node's own report first. Its membership is that of the
log before the corrupt entry, {log-1}, so the decision is `Join` before any request is sent.

--old-disk restores a copy of log-1's directory from before the growth, instead of the bit flip.
--control flips a bit in an entry from after the growth.
"""

import shutil
import signal
import sys
import time

from log_cluster import IS_CONTROL, HarnessError, get_port, poll_until, run_test, wait_until

REQUEST_COUNT = 200
ALL_NAMES = ["log-1", "log-2", "log-3"]
USES_OLD_DISK = "--old-disk" in sys.argv


def restart_node(cluster, name):
    cluster.stop_node(name)
    cluster.start_node(name)


def wait_until_ready(cluster, name):
    wait_until(
        lambda: cluster.run_command("ready", "log", "--name", name).returncode == 0,
        f"{name} to be ready",
    )


def check_captures(cluster):
    directory, backup_directory = cluster.get_node_directory("log-1"), cluster.directory / "backup"
    cluster.start_all()
    cluster.send_requests("one", REQUEST_COUNT, rate=200, padding_bytes=200)
    cluster.wait_for_settlement()
    (path,) = (directory / "shard-0").glob("*.open")
    early_offset = path.stat().st_size // 2
    for name in ALL_NAMES[1:]:
        cluster.settings[f"log.{name}.address"] = f'"127.0.0.1:{get_port(name)}"'
    if USES_OLD_DISK:
        cluster.stop_node("log-1")
        shutil.copytree(directory, backup_directory)
        cluster.start_node("log-1")
        wait_until_ready(cluster, "log-1")
    cluster.write_configuration()
    for name in ALL_NAMES[1:]:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_command("shard", "rebalance").returncode == 0, "the rebalance")
    for name in ("controller-1", "agent-1"):
        restart_node(cluster, name)
    time.sleep(3)
    late_offset = path.stat().st_size + 1000
    cluster.send_requests("three", REQUEST_COUNT, rate=200, padding_bytes=200)
    cluster.wait_for_settlement()
    time.sleep(3)
    _, expected_ids = cluster.export_request_ids()
    if len(expected_ids) < REQUEST_COUNT * 3 // 2:
        raise HarnessError(f"only {len(expected_ids)} captures are saved")

    for name in ALL_NAMES:
        cluster.stop_node(name, signal.SIGKILL)
    if USES_OLD_DISK:
        shutil.rmtree(directory)
        shutil.copytree(backup_directory, directory)
    else:
        content = bytearray(path.read_bytes())
        content[late_offset if IS_CONTROL else early_offset] ^= 1
        path.write_bytes(content)
    cluster.start_node("log-1")
    time.sleep(4)
    cluster.send_requests("alone", REQUEST_COUNT, rate=100)
    time.sleep(3)
    result, alone_ids = cluster.export_request_ids(timeout_seconds=8)
    print(f"with only log-1: {len(alone_ids)} captures, export exit status {result.returncode}")
    if alone_ids:
        print(cluster.get_totals(), cluster.run_command("shard", "list").stdout)
    expected_ids = set(expected_ids) | set(alone_ids)
    for name in ALL_NAMES[1:]:
        cluster.start_node(name)
    time.sleep(12)
    poll_until(cluster.get_ledger, 20)
    print(cluster.run_command("shard", "list").stdout, cluster.run_command("status").stdout)
    result, actual_ids = cluster.export_request_ids(timeout_seconds=20)
    surviving_count = len(set(expected_ids) & set(actual_ids))
    return surviving_count == len(expected_ids), (
        f"expected {len(expected_ids)} captures; actual {surviving_count}, export exit status "
        f"{result.returncode}, ledger {cluster.get_totals()}, log-1's exit status "
        f"{cluster.processes['log-1'].poll()}"
    )


run_test(check_captures, log_count=1, shard_count=1)

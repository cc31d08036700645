"""LOGBUG-1: replacing the disks one at a time, each after `ready` exits with 0, loses saved
captures.

Trigger: a log that has purged at least once (any log older than its retention, or with over
100,000 entries before its checkpoint). Each node in turn is stopped, gets an empty disk and is
started, and the next one follows once `ready log` exits with 0, as docs/operations.md says (it
is also the chart's probe). Links carry 5 MB/s, so copying the 60 MB log takes 12 s; copying 100
GiB at 1 Gbit/s takes 15 minutes.
Expected: every retained capture survives "the loss of one disk at a time".
Actual: `ready` exits with 0 within seconds, while the node has a checkpoint but almost no
entries. After the third node most captures are on no replica. The indexer waits for them
forever, so `ledger` and the export of *new* captures fail too.
Cause: `is_ready` ignores `missing_entry_count` (crates/shadowtee/src/commands/ready.rs:60-66).
A replica is `Active` as soon as it has installed a checkpoint
(crates/replication/src/startup.rs:76-102), and copies the entries later (backfill.rs:39-41).

--control also waits until `shard list` shows nothing to backfill.
"""

import json
import shutil
import time

from link_proxy import LinkProxy
from log_cluster import IS_CONTROL, HarnessError, format_time, print_progress, run_test, wait_until


def count_missing_entries(cluster):
    replicas = json.loads(cluster.run_command("shard", "list", "--json").stdout)["replicas"]
    return {name: groups[0]["missing_entry_count"] for name, groups in replicas.items()}


def wait_until_ready(cluster, name):
    wait_until(
        lambda: cluster.run_command("ready", "log", "--name", name).returncode == 0,
        f"{name} to be ready",
    )


def check_captures(cluster):
    proxy = LinkProxy(cluster)
    cluster.start_all()
    cluster.send_requests("old", 1500, rate=100, padding_bytes=50_000)
    cluster.wait_for_settlement()
    # A busy machine may have dropped some.
    for round_index in range(10):
        if "retention has purged" in cluster.export_request_ids()[0].stderr:
            break
        cluster.send_requests(f"old{round_index}", 200, rate=100, padding_bytes=50_000)
        cluster.wait_for_settlement()
    time.sleep(4)
    # No further purge may remove the expected captures. Replicas cut their spans differently, so any
    # node with the old limit could purge up to a span once it leads.
    cluster.settings["storage.retention_bytes"] = '"128MiB"'
    cluster.write_configuration()
    for name in cluster.log_names:
        cluster.stop_node(name)
        cluster.start_node(name)
        wait_until_ready(cluster, name)
    result, expected_ids = cluster.export_request_ids()
    if "retention has purged" not in result.stderr:
        raise HarnessError("retention has not purged anything")
    proxy.bytes_per_second = 5_000_000
    for name in cluster.log_names:
        cluster.stop_node(name)
        shutil.rmtree(cluster.get_node_directory(name))
        cluster.start_node(name)
        wait_until_ready(cluster, name)
        if IS_CONTROL:
            wait_until(
                lambda: not any(count_missing_entries(cluster).values()), "the backfill", 120
            )
        print_progress(f"{name} is ready; missing entries: {count_missing_entries(cluster)}")
    proxy.bytes_per_second = None
    # Cluster time may trail the wall clock.
    start_time = format_time()
    time.sleep(10)
    cluster.send_requests("new", 100)
    time.sleep(1)
    _, new_ids = cluster.export_request_ids("--from", start_time, timeout_seconds=20)
    result, actual_ids = cluster.export_request_ids(timeout_seconds=20)
    print(cluster.run_command("shard", "list").stdout, result.stderr)
    surviving_count, ledger_status = (
        len(set(expected_ids) & set(actual_ids)),
        cluster.run_command("ledger").returncode,
    )
    return (surviving_count, len(new_ids), ledger_status) == (len(expected_ids), 100, 0), (
        f"expected {len(expected_ids)} retained and 100 new captures, and `ledger` exit status 0; actual {surviving_count} retained and "
        f"{len(new_ids)} new captures, `ledger` exit status {ledger_status}, missing entries {count_missing_entries(cluster)}"
    )


run_test(check_captures, shard_count=1, settings={"storage.retention_bytes": '"64MiB"'})

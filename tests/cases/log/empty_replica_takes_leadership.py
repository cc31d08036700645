"""LOGBUG-11: replacing one disk makes the shard unreadable until the whole log has been copied.

Trigger: the preferred leader of a shard is started with an empty disk, on a log that has purged
at least once. The other two replicas are healthy. Links carry 2 MB/s, so the 60 MB log takes 30
s; 100 GiB at 1 Gbit/s takes 15 minutes.
Expected: `ledger`, `report`, `capture export` and replay continue, apart from an election.
Actual: after 5 s the empty node is given the leadership. Every read fails until it has fetched
and indexed the whole log.
Cause: a successor must only be in sync with the end of the log and have disk space
(crates/replication/src/membership.rs:29-50, supervisor.rs:105-116). Its missing entries and its
index are not considered, and only the leader serves reads
(crates/log/src/server/read.rs:76,180).

--control replaces the disk of a node that is not the preferred leader.
"""

import shutil
import time

from link_proxy import LinkProxy
from log_cluster import IS_CONTROL, print_progress, run_test


def check_reads(cluster):
    proxy = LinkProxy(cluster)
    cluster.start_all()
    cluster.send_requests("old", 1500, rate=100, padding_bytes=50_000)
    cluster.wait_for_settlement()
    time.sleep(4)
    proxy.bytes_per_second = 2_000_000
    name = "log-3" if IS_CONTROL else "log-1"
    cluster.stop_node(name)
    shutil.rmtree(cluster.get_node_directory(name))
    cluster.start_node(name)
    start_time = success_time = time.monotonic()
    longest_seconds = 0
    while (
        time.monotonic() < start_time + 25 or time.monotonic() > success_time + 2
    ) and time.monotonic() < start_time + 150:
        result = cluster.run_command("ledger")
        longest_seconds = max(longest_seconds, time.monotonic() - success_time)
        if result.returncode < 2:
            success_time = time.monotonic()
        else:
            print_progress(result.stderr.strip())
        time.sleep(0.5)
    return (
        longest_seconds < 10,
        f"expected under 10 s between two answers of `ledger`; actual {longest_seconds:.0f} s",
    )


run_test(check_reads, shard_count=1, settings={"storage.retention_bytes": '"64MiB"'})

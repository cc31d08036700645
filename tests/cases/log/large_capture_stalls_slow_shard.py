"""LOGBUG-23: on a slow link, one large capture stops the shard for as long as the link stays
slow.

Trigger: the links to the log nodes carry 600 KB/s. One capture of 4 MB after compression
arrives, and then 100 small ones. Each hop needs 7 s for it.
Expected: all are saved or dropped within 60 s ("small exchanges never wait for large ones").
Actual: nothing more is saved until the link is faster.
Cause: a Raft append that takes longer than `CALL_TIMEOUT`, 5 s whatever its size
(crates/replication/src/peer.rs:33), is sent again in full. The followers have stored the entry,
but the leader never gets a timely answer, and commits nothing after it.

--control sends the same bytes as 40 captures.
"""

from link_proxy import LinkProxy
from log_cluster import IS_CONTROL, poll_until, run_test


def check_progress(cluster):
    proxy = LinkProxy(cluster)
    cluster.start_all()
    proxy.bytes_per_second = 600_000
    large_count = 40 if IS_CONTROL else 1
    cluster.send_requests("large", large_count, rate=2, padding_bytes=4_000_000 // large_count)
    cluster.send_requests("small", 100, rate=20)

    def is_settled():
        totals = cluster.get_totals()
        return totals and totals["saved"] + sum(totals["dropped"].values()) == cluster.request_count

    has_settled = poll_until(is_settled, 60)
    print(cluster.run_command("shard", "list").stdout)
    return (
        has_settled,
        f"expected {cluster.request_count} saved or dropped within 60 s; actual {cluster.get_totals()}",
    )


run_test(check_progress, shard_count=1)

"""LOGBUG-8: one corrupt byte on each replica, in different entries, and a restart lose saved
captures.

Trigger: 2,000 captures are saved on all three replicas. The nodes are killed. Each replica gets
one flipped bit, in a different entry, so every entry is still intact on two replicas. The nodes
start.
Expected: "A corrupt entry is read from a peer and rewritten", or else "a shard stops rather
than lose data".
Actual: each node deletes everything from its corrupt entry on. The shard continues without
those captures, `saved` decreases, and `ledger` exits with 0.
Cause: recovery truncates at the first corrupt entry after the checkpoint (up to 256 MiB of log)
before it asks a peer (crates/replication/src/store/recovery.rs:67-75). The floor then comes
from the peers' truncated logs (rejoin/mod.rs:37), and the marker, which proves that more was
acknowledged, is only logged and removed (recovery.rs:53-65).

--control flips the same bits, but one node at a time, each after the previous one has caught
up."""

import signal
import time

from log_cluster import IS_CONTROL, poll_until, run_test

REQUEST_COUNT = 2000


def flip_bit(cluster, name, position_ratio):
    (path,) = (cluster.get_node_directory(name) / "shard-0").glob("*.open")
    content = bytearray(path.read_bytes())
    content[int(len(content) * position_ratio)] ^= 1
    path.write_bytes(content)


def check_captures(cluster):
    cluster.start_all()
    cluster.send_requests("saved", REQUEST_COUNT, rate=400, padding_bytes=200)
    print("before:", cluster.wait_for_settlement())
    cluster.stop_node("gateway-1")
    time.sleep(3)
    names = cluster.log_names
    for batch in [[name] for name in names] if IS_CONTROL else [names]:
        for name in batch:
            cluster.stop_node(name, signal.SIGKILL)
        for name in batch:
            flip_bit(cluster, name, 0.1 + 0.1 * names.index(name))
            cluster.start_node(name)
        time.sleep(4)
    if not poll_until(cluster.get_ledger, 30):
        return True, "expected every capture or a stopped shard; actual: the shard is stopped"
    _, request_ids = cluster.export_request_ids()
    return len(request_ids) == REQUEST_COUNT, (
        f"expected {REQUEST_COUNT} captures or a stopped shard; actual {len(request_ids)} captures, "
        f"ledger {cluster.get_totals()} with exit status {cluster.get_ledger()['exit_status']}"
    )


run_test(check_captures, shard_count=1)

"""Checks that retention and `teardown` delete a log's objects from its store."""

from collections.abc import Callable

from log_cluster import Cluster, poll_until, wait_until

RETENTION_SETTINGS = {"storage.tier_after": '"1s"', "storage.retention_age": '"20s"'}


def check_deletion(cluster: Cluster, list_keys: Callable[[], set[str]]) -> tuple[bool, str]:
    cluster.send_requests("expired", 20)
    wait_until(list_keys, "the first object")
    first_keys = list_keys()
    poll_until(lambda: not first_keys & list_keys(), 90)
    expired_count = len(first_keys & list_keys())
    cluster.send_requests("retained", 20)
    wait_until(lambda: list_keys() - first_keys, "another object")
    for name in set(cluster.processes) - {"store"}:
        cluster.stop_node(name)
    result = cluster.run_command("teardown", "--yes", "--object-store")
    counts = (expired_count, len(list_keys()))
    return counts == (0, 0), f"objects after retention and after teardown: {counts}; {result}"

"""CORE-5: A log whose disks filled while tiering was interrupted stays full after the
interruption has ended.

One replica is down until the first `log_full`, which is the documented cost. Tiering would then
free nearly all of the space.
`--control` starts the replica when the disks are 70% full. `--store` interrupts an object store
instead of a replica."""

import http.client
import json
import os
import shutil
import signal
import sys
import time

from log_cluster import IS_CONTROL, Cluster, poll_until, print_progress, run_test
from store_cluster import StoreCluster

HAS_STORE = "--store" in sys.argv
# Each record has this text, which only compression across records removes.
BODY = json.dumps({"padding": os.urandom(20000).hex()}).encode()


def test_case(cluster):
    def get_used_ratio():
        usage = shutil.disk_usage(cluster.get_node_directory("log-1"))
        return round(usage.used / usage.total, 2)

    def send_large_requests(count):
        connection = http.client.HTTPConnection("127.0.0.1", 8001)
        for _ in range(count):
            connection.request("POST", "/items", BODY, {"content-type": "application/json"})
            connection.getresponse().read()
            cluster.request_count += 1
            time.sleep(0.02)

    def is_saving():
        saved_count = cluster.wait_for_settlement()["saved"]
        send_large_requests(1)
        return cluster.wait_for_settlement()["saved"] > saved_count and get_used_ratio() < 0.5

    for name in cluster.log_names:
        cluster.mount_small_disk(name, "16m")
    cluster.start_all()
    name = "store" if HAS_STORE else "log-3"
    cluster.stop_node(name, signal.SIGKILL)
    while (
        get_used_ratio() < 0.7
        if IS_CONTROL
        else "log_full" not in cluster.wait_for_settlement()["dropped"]
    ):
        send_large_requests(20)
    print_progress("starting", name, "at a disk usage of", get_used_ratio())
    cluster.start_node(name)
    has_recovered = poll_until(is_saving, 40)
    print(cluster.run_command("status").stdout)
    return (
        has_recovered,
        f"saving again within 40 s: {has_recovered}; disk usage {get_used_ratio()}; {cluster.get_totals()['dropped']}",
    )


# Segments are a sixteenth of `retention_bytes`.
run_test(
    test_case,
    StoreCluster if HAS_STORE else Cluster,
    shard_count=1,
    settings={"storage.tier_after": '"3s"', "storage.retention_bytes": '"20MiB"'},
)

"""CORE-3: A live run makes no progress during an outage of the object store, although all of
its sessions are new.

`tier_after` is below `idle_timeout`. `--control` lowers `idle_timeout` below `tier_after`. The
store is down in both."""

import signal
import time

from log_cluster import IS_CONTROL, poll_until, run_test, wait_until
from store_cluster import StoreCluster, list_object_keys


def test_case(cluster):
    cluster.start_all()
    cluster.send_requests("old", 20)
    time.sleep(8)
    wait_until(list_object_keys, "a tiered object")
    time.sleep(2)
    cluster.stop_node("store", signal.SIGKILL)
    cluster.run_command("run", "start", must_succeed=True)
    time.sleep(1)
    cluster.send_requests("new", 40)

    def get_compared_count():
        return cluster.get_ledger()["runs"]["1"]["compared"]

    is_correct = poll_until(lambda: get_compared_count() == 40, 40)
    summary = f"{get_compared_count()} of 40 requests of new sessions are compared while the store is down"
    cluster.start_node("store")
    wait_until(lambda: get_compared_count() == 40, "the run to continue")
    return is_correct, summary


run_test(
    test_case,
    StoreCluster,
    shard_count=1,
    has_worker=True,
    settings={"storage.tier_after": '"8s"', "replay.idle_timeout": '"3s"' if IS_CONTROL else None},
)

"""CORE-2: One replica that lacks its oldest index file loses committed verdicts on every
replica.

The log nodes restart, and the oldest span file of the preferred leader is gone. `--control`
removes all of its span files."""

import threading
import time

from log_cluster import IS_CONTROL, run_test, wait_until


def test_case(cluster):
    cluster.start_all()
    cluster.run_command("run", "start", must_succeed=True)
    wait_until(
        lambda: "replaying" in cluster.run_command("status").stdout, "the partition to replay"
    )
    directory, is_finished = cluster.get_node_directory("log-1"), threading.Event()

    def list_objects():
        return sorted(directory.glob("shard-0-objects/*.object"))

    def send_load():
        while not is_finished.is_set():
            cluster.send_requests(f"batch{cluster.request_count}", 10, rate=40)

    sender = threading.Thread(target=send_load)
    sender.start()
    wait_until(list_objects, "a tiered object", 90)
    time.sleep(2)
    is_finished.set()
    sender.join()
    for name in cluster.log_names:
        cluster.stop_node(name)
    span_paths = sorted((directory / "shard-0-index").iterdir())
    print("index files:", [path.name for path in span_paths])
    for path in span_paths if IS_CONTROL else span_paths[:1]:
        path.unlink()
    for name in cluster.log_names:
        cluster.start_node(name)
    cluster.wait_for_settlement()
    cluster.run_command("run", "stop", "--wait", must_succeed=True)
    wait_until(lambda: len(list_objects()) >= 2, "the next object")
    time.sleep(3)
    # The other replicas have never lacked a file.
    cluster.stop_node("log-1")
    verdict_count = len(
        cluster.run_command("report", "--format", "jsonl", must_succeed=True).stdout.splitlines()
    )
    compared_count = cluster.get_ledger()["runs"]["1"]["compared"]
    return (
        verdict_count == compared_count,
        f"the run has compared {compared_count} requests, and lists {verdict_count} verdicts",
    )


run_test(test_case, shard_count=1, has_worker=True, settings={"storage.tier_after": '"20s"'})

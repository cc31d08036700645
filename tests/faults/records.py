"""Writes what the checker reads from the cluster: samples during the faults, and final exports."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import partial
from typing import Any

from harness.cluster import wait_until

from faults.cluster import WorkloadCluster, list_hosts

SAMPLE_INTERVAL_SECONDS = 1
EXPORT_INTERVAL_SECONDS = 3
STALLS_FILE_NAME = "stalls.txt"


def append_line(cluster: WorkloadCluster, file_name: str, value: Any) -> None:
    with (cluster.host.directory / file_name).open("a") as file:
        file.write(json.dumps(value) + "\n")


def sample_ledgers(cluster: WorkloadCluster, stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        if output := cluster.try_command("ledger --json", timeout=10):
            append_line(cluster, "ledgers.jsonl", json.loads(output))


def sample_captures(cluster: WorkloadCluster, stop_event: threading.Event) -> None:
    """Exports the newest closed second, again and again. Its content must never change."""
    while not stop_event.wait(EXPORT_INTERVAL_SECONDS):
        shards = json.loads(cluster.try_command("status --json", 10) or "{}").get("shards")
        if not shards or not all(shards):
            continue
        end = min(shard["closed"] for shard in shards) // 10**9
        after, through = (f"{datetime.fromtimestamp(s, UTC):%FT%TZ}" for s in (end - 1, end))
        command = f"capture export --inbound-only --from {after} --to {through}"
        if (output := cluster.try_command(command, timeout=10)) is not None:
            ids = [json.loads(line)["id"] for line in output.splitlines()]
            append_line(cluster, "exports.jsonl", {"end_second": end, "capture_ids": ids})


@contextmanager
def observe_cluster(
    cluster: WorkloadCluster, *other_observers: Callable[[threading.Event], None]
) -> Iterator[None]:
    """Runs the samplers, and `other_observers`, which must return once their event is set."""
    stop_event = threading.Event()
    observers = list(other_observers)
    observers += [partial(sample_ledgers, cluster), partial(sample_captures, cluster)]
    with ThreadPoolExecutor(len(observers)) as pool:
        futures = [pool.submit(observe, stop_event) for observe in observers]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def run_step(cluster: WorkloadCluster, step: Callable[..., object], *arguments: object) -> None:
    """Runs `step`, and records a timeout as a stall, so that the records are still checked."""
    try:
        step(*arguments)
    except TimeoutError as error:
        status = cluster.try_command("status --json", timeout=10)
        with (cluster.host.directory / STALLS_FILE_NAME).open("a") as file:
            print(error, json.loads(status or "{}").get("problems"), file=file)


def settle_ledger(cluster: WorkloadCluster) -> None:
    def is_settled() -> bool:
        before = cluster.query("ledger")
        time.sleep(2)
        after = cluster.query("ledger")
        active_count = sum(item["state"] == "active" for item in after["producers"].values())
        is_unchanged = before["cluster"] == after["cluster"]
        has_no_copies = after["cluster"]["in_flight"] == 0
        return is_unchanged and has_no_copies and active_count == len(list_hosts("agent"))

    def count_pending() -> int:
        return int(cluster.query("ledger")["runs"]["1"]["pending"])

    wait_until("the copies in flight to be settled", is_settled)
    cluster.repeat_command("run stop")
    # The timeout applies to each step of progress, because a slow machine has a long backlog.
    while count := count_pending():
        wait_until(f"{count} pending captures", lambda: count_pending() != count, 1)


def save_totals(cluster: WorkloadCluster) -> None:
    rows = cluster.run_sql("SELECT customer, history, writer FROM histories")
    (cluster.host.directory / "rows.txt").write_text(rows)
    (cluster.host.directory / "ledger.json").write_text(json.dumps(cluster.query("ledger")))


def save_exports(cluster: WorkloadCluster) -> None:
    commands = ["capture export", "report --format jsonl", "report --json"]
    file_names = ["captures.jsonl", "verdicts.jsonl", "report.json"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(partial(run_step, cluster, cluster.save_output), commands, file_names))

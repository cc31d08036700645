"""Watches the simulated nodes, and times their recovery."""

import threading
import time
from typing import Any

from harness.cluster import wait_until
from harness.host import show_progress

from faults.deployment import Deployment
from faults.injection import LogInjector, WorkerInjector
from faults.records import SAMPLE_INTERVAL_SECONDS, append_line

# The gateways with the default ring size.
MEASURED_TEES = ("edge-2", "edge-3")


def restart_exited_nodes(deployment: Deployment, stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        for node in deployment.list_nodes():
            if (status := node.restart_if_exited()) is not None:
                show_progress(f"{time.strftime('%T')} {node.label} exited with {status}")
                append_line(deployment, "exits.jsonl", {"node": node.label, "status": status})


def count_copies(ledger: dict[str, Any]) -> tuple[int, int]:
    """Returns how many requests `MEASURED_TEES` have copied, and how many of them were dropped."""
    producers = ledger["producers"].values()
    ledgers = [item["ledger"] for item in producers if item["tee_name"] in MEASURED_TEES]
    dropped_count = sum(sum(item["dropped"].values()) for item in ledgers)
    return sum(item["copied"] for item in ledgers), dropped_count


def measure_leader_loss(injector: LogInjector) -> tuple[float, float]:
    """Kills a shard's leader.

    Returns the seconds until the log has settled as many requests as had been copied when every
    shard first answered again, and the share of copies that were dropped.
    """
    deployment = injector.deployment
    injector.wait_for_replicas()
    leader = injector.find_leader()
    copied_before, dropped_before = count_copies(deployment.query("ledger"))
    with injector.stop_nodes("kill", leader):
        start_time = time.monotonic()
        copied_count = deployment.query("ledger")["cluster"]["copied"]

        def has_resumed() -> bool:
            cluster = deployment.query("ledger")["cluster"]
            return bool(cluster["copied"] - cluster["in_flight"] >= copied_count)

        wait_until("appends to resume", has_resumed, interval=0.02)
        seconds = time.monotonic() - start_time
        time.sleep(2)
        copied_after, dropped_after = count_copies(deployment.query("ledger"))
    return seconds, (dropped_after - dropped_before) / max(1, copied_after - copied_before)


def measure_worker_loss(injector: WorkerInjector) -> float:
    """Kills a worker, and returns the seconds until the other one replays every partition."""
    with injector.stop_nodes("kill", injector.choose_node()):
        start_time = time.monotonic()
        wait_until("the partitions to move", injector.deployment.is_replaying)
        return time.monotonic() - start_time

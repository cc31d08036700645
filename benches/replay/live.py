"""Times a live run that starts before its traffic."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import ServiceCluster
from harness.host import STARTUP_TIMEOUT_SECONDS, show_progress

from .measure import (
    POLL_INTERVAL_SECONDS,
    PROGRESS_INTERVAL_SECONDS,
    Recording,
    Replay,
    count_verdicts,
    format_current_time,
    sample_memory,
)
from .usage import UsageMonitor


def count_replaying_partitions(cluster: ServiceCluster, run_number: int) -> int:
    return sum(
        partition["assignment"]["run"] == run_number and partition["phase"] == "replaying"
        for worker in cluster.query("status")["workers"]
        for partition in worker["partitions"]
    )


def run_live(
    cluster: ServiceCluster, monitor: UsageMonitor, candidate: str, timeout_seconds: float
) -> tuple[Recording, Replay]:
    """Cancel the run `timeout_seconds` after its traffic. Times count from the first request."""
    replay = Replay(cluster.start_run(f"--candidate {candidate}"))
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while not count_replaying_partitions(cluster, replay.run_number):
        if time.monotonic() > deadline:
            raise TimeoutError(f"run {replay.run_number} has no replaying partition")
        time.sleep(POLL_INTERVAL_SECONDS)
    start, started_at = format_current_time(), time.monotonic()
    with monitor.measure_interval() as replay.cpu_seconds, ThreadPoolExecutor(1) as pool:
        with monitor.measure_interval() as production_seconds:
            traffic = pool.submit(cluster.service.send_traffic, cluster.gateway_urls, False)
            next_progress_seconds = PROGRESS_INTERVAL_SECONDS
            while not traffic.done():
                time.sleep(1)
                seconds = time.monotonic() - started_at
                if replay.first_verdict_seconds is None and count_verdicts(cluster, replay):
                    replay.first_verdict_seconds = round(seconds, 2)
                if seconds >= next_progress_seconds:
                    next_progress_seconds += PROGRESS_INTERVAL_SECONDS
                    sample_memory(monitor, replay)
                    show_progress(
                        f"  {seconds:.0f} s: {count_verdicts(cluster, replay)} verdicts,"
                        f" {count_replaying_partitions(cluster, replay.run_number)} partitions"
                    )
        recording = Recording(start, format_current_time(), traffic.result(), production_seconds)
        cluster.repeat_command(f"run stop {replay.run_number}")
        cluster.wait_for_runs([replay.run_number], timeout_seconds)
        replay.seconds = time.monotonic() - started_at
    replay.is_finished = find_run(cluster, replay.run_number)["state"] == "finished"
    cluster.repeat_command(f"run stop {replay.run_number} --cancel")
    return recording, replay


def find_run(cluster: ServiceCluster, run_number: int) -> Any:
    return next(run for run in cluster.query("run list") if run["id"] == run_number)


def read_verdict_delay(cluster: ServiceCluster, run_number: int) -> Any:
    """Return the quantiles of the verdicts' delay, which omit the pending requests."""
    return cluster.query(f"report --run {run_number}")["verdict_delay"]

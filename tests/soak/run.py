"""Shadows the example checkout for a compressed week. `make soak` runs it.

Each day has two peaks, a new generation, changes by other services, and a killed node. Retention
is shorter than the week. The last line of stdout is JSON. The exit status is 1 if a target is
missed.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import tomli_w
from cluster import ServiceCluster
from harness.host import Host, show_progress
from production import POLICY_PATH, Production
from resources import Usage, aggregate_usage, compute_growth, list_nodes, measure_usage
from scoring import MIN_RECALL, Score
from services import start_checkout

DAY_COUNT = 7
# The share of the peak rate in each three hours of a day.
DAILY_LOAD = [0.2, 0.1, 0.3, 0.6, 1.0, 0.5, 1.0, 0.4]
BURST_DAY, BURST_PERIOD, BURST_FACTOR = 3, 6, 3
KILL_PERIOD = 4
# Each role keeps a node that is never restarted after the first day, so a leak stays visible.
KILLED_NODES = [
    ("controller", "controller-0"),
    ("worker", "worker-0"),
    ("log", "log-0"),
    ("agent", "edge-0"),
    ("worker", "worker-0"),
    ("log", "log-1"),
    ("worker", "worker-0"),
]
RETENTION_DAYS = 2
MIN_CORRECT_RATIO = 0.99
MAX_GROWTH_RATIO = 1.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program-directory", type=Path, default="target/release")
    parser.add_argument("--day-seconds", type=int, default=360, help="at least 40")
    parser.add_argument("--peak-rate", type=int, default=600, help="requests per second")
    parser.add_argument(
        "--daily-change-ratio",
        type=float,
        default=0.01,
        help="the share of restaurants that change a price, and of new customers, each day",
    )
    parser.add_argument(
        "--method",
        choices=["follow", "copy"],
        default="follow",
        help="database.snapshot.method",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", action="store_true", help="keep the reports, logs and data")
    return parser.parse_args()


class Soak:
    def __init__(self, host: Host, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        programs = arguments.program_directory.resolve()
        self.service = start_checkout(host, programs, arguments.seed, seconds=0)
        self.cluster = ServiceCluster(host, programs / "shadowtee", self.service)
        database_url = self.service.config["database"]["source_url"]
        example = programs / "shadowtee-example"
        self.production = Production(host, example, database_url, arguments.seed)
        self.data_directory = host.directory / "data"
        self.verdict_lines: dict[str, dict[str, Any]] = {}
        self.generation_ids: set[int] = set()
        self.write_files()
        self.supervisor = self.cluster.start_all_nodes()

    def write_files(self) -> None:
        """Scale the default times with the day."""
        day_seconds, config = self.arguments.day_seconds, self.cluster.config
        config["storage"] = {"retention_age": f"{RETENTION_DAYS * day_seconds}s"}
        snapshot = {"interval": f"{day_seconds}s", "method": self.arguments.method}
        config["database"]["snapshot"] = snapshot
        config["replay"] |= {
            "idle_timeout": f"{max(day_seconds // 48, 3)}s",
            "max_age": f"{day_seconds // 2}s",
            "call_window": "2s",
        }
        self.cluster.write_file("shadowtee.toml", tomli_w.dumps(config))
        self.cluster.write_file("policy.toml", POLICY_PATH.read_text())
        self.cluster.run_command("key generate masking.key")

    def run_day(self, day: int) -> list[Usage]:
        arguments = self.arguments
        changed_ratio = arguments.daily_change_ratio / len(DAILY_LOAD)
        seconds = arguments.day_seconds / len(DAILY_LOAD)
        samples = []
        for period, load in enumerate(DAILY_LOAD):
            if (day, period) == (BURST_DAY, BURST_PERIOD):
                load *= BURST_FACTOR
            if period == KILL_PERIOD:
                os.kill(list_nodes(self.supervisor.pid)[KILLED_NODES[day]], signal.SIGKILL)
            self.production.add_customers(changed_ratio)
            with ThreadPoolExecutor() as executor:
                changes = executor.submit(self.production.change_prices, changed_ratio, seconds)
                request_rate = round(arguments.peak_rate * load)
                self.production.send_traffic(self.cluster.gateway_urls, request_rate, seconds)
                changes.result()
            samples.append(measure_usage(self.supervisor.pid, self.data_directory))
        usage = aggregate_usage(samples, max)
        self.collect_results()
        ledger = self.cluster.read_json("report")["ledger"]
        show_progress(f"day {day + 1}: {json.dumps(ledger)}\n  {json.dumps(vars(usage))}")
        return samples

    def collect_results(self) -> None:
        """Export the verdicts before retention purges them, and note the generations in use."""
        for text in self.cluster.run_command("report --format jsonl").splitlines():
            line = json.loads(text)
            if request_id := line["headers"].get("x-request-id"):
                kept_fields = {name: line[name] for name in ("verdict", "reason", "differences")}
                kept_fields["headers"] = {"x-request-id": request_id}
                self.verdict_lines[line["capture_id"]] = kept_fields
        command = [self.cluster.program, "status", "--json"]
        output = subprocess.run(
            command, cwd=self.cluster.host.directory, capture_output=True, check=False
        )
        for worker in json.loads(output.stdout)["workers"]:
            for partition in worker["partitions"]:
                self.generation_ids.update(partition["generations"])

    def run_week(self) -> dict[str, Any]:
        started_at = time.monotonic()
        days = [self.run_day(day) for day in range(DAY_COUNT)]
        usages = [aggregate_usage(samples, max) for samples in days]
        medians = [aggregate_usage(samples, statistics.median_high) for samples in days]
        self.cluster.run_command("run stop --wait")
        self.collect_results()
        self.cluster.write_file("report.txt", self.cluster.run_command("report"))
        ledger, truth = self.cluster.read_json("report")["ledger"], self.production.truth
        score = Score()
        score.add_service(
            "checkout", self.service.regressions, truth, [*self.verdict_lines.values()]
        )
        stale_count = score.outcomes["stale_state"] + score.outcomes["state"]
        retained_count = len(self.cluster.run_command("report --format jsonl").splitlines())
        peak_growth = compute_growth(usages[0].rss_kib, usages[-1].rss_kib)
        # A transient peak on the first day would hide growth below it.
        median_growth = compute_growth(medians[0].rss_kib, medians[-1].rss_kib)
        rss_growth = {role: max(ratio, median_growth[role]) for role, ratio in peak_growth.items()}
        # The first day has one generation and no purged captures, so it is no steady state.
        steady_usage = usages[RETENTION_DAYS + 1]
        descriptor_growth = compute_growth(
            steady_usage.descriptor_counts, usages[-1].descriptor_counts
        )
        return score.summarize() | {
            "wrong_verdicts": score.list_wrong_verdicts(),
            "stale_ratio": stale_count / len(truth),
            "generation_count": len(self.generation_ids),
            "rss_growth_ratio": max(rss_growth.values()),
            "rss_growth_by_role": rss_growth,
            "descriptor_growth_ratio": max(descriptor_growth.values()),
            "disk_growth_ratio": round(usages[-1].disk_mib / steady_usage.disk_mib, 2),
            "has_purged": retained_count < ledger["compared"],
            "is_ledger_reconciled": ledger["pending"] == 0
            and len(truth)
            == ledger["copied"]
            == ledger["compared"] + sum(ledger["dropped"].values()),
            "dropped": ledger["dropped"],
            "minutes": round((time.monotonic() - started_at) / 60, 1),
        }


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="soak-"))
    directory.chmod(0o755)
    show_progress(f"{DAY_COUNT} days of {arguments.day_seconds} s, in {directory}")
    with Host(directory) as host:
        result = Soak(host, arguments).run_week()
    if not arguments.keep:
        shutil.rmtree(directory)
    print(json.dumps(result))
    growth_keys = ["rss_growth_ratio", "descriptor_growth_ratio", "disk_growth_ratio"]
    meets_targets = (
        result["correct_ratio"] >= MIN_CORRECT_RATIO
        and result["min_recall"] >= MIN_RECALL
        and not result["wrong_verdicts"]
        and result["generation_count"] >= DAY_COUNT
        and result["is_ledger_reconciled"]
        and result["has_purged"]
        and all(result[key] <= MAX_GROWTH_RATIO for key in growth_keys)
    )
    return 0 if meets_targets else 1


if __name__ == "__main__":
    sys.exit(main())

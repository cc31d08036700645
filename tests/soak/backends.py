"""Replays the same checkout traffic on each overlay backend, alternately.

It prints one JSON object per replay. Set TMPDIR to a directory on XFS or Btrfs to measure reflink.
"""

import argparse
import json
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

import tomli_w
from cluster import ServiceCluster
from harness.host import Host
from production import CUSTOMER_COUNT, POLICY_PATH, Production
from scoring import Score
from services import start_checkout

POLL_SECONDS = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program-directory", type=Path, default="target/release")
    parser.add_argument("--backends", nargs="+", default=["fuse", "copy"])
    parser.add_argument("--customer-count", type=int, default=3_000_000)
    parser.add_argument("--request-count", type=int, default=60_000)
    parser.add_argument("--request-rate", type=int, default=1500)
    parser.add_argument("--round-count", type=int, default=3)
    return parser.parse_args()


def measure_replay(cluster: ServiceCluster, production: Production, backend: str) -> dict[str, Any]:
    cluster.config["database"]["overlay_backend"] = backend
    cluster.write_file("shadowtee.toml", tomli_w.dumps(cluster.config))
    started_at, samples = time.monotonic(), []
    cluster.run_command("run start --range-of 1")
    while True:
        ledger = cluster.read_json("report")["ledger"]
        if ledger["compared"] > 0:
            samples.append((time.monotonic(), ledger["compared"]))
        if samples and ledger["pending"] == 0:
            break
        time.sleep(POLL_SECONDS)
    (first_time, first_count), (last_time, last_count) = samples[0], samples[-1]
    lines = map(json.loads, cluster.run_command("report --format jsonl").splitlines())
    score = Score()
    score.add_service("checkout", cluster.service.regressions, production.truth, list(lines))
    return {
        "backend": backend,
        "first_verdict_seconds": round(first_time - started_at, 1),
        "compared_per_second": round((last_count - first_count) / (last_time - first_time)),
        "outcomes": dict(score.outcomes),
    }


def compare_backends(host: Host, arguments: argparse.Namespace) -> None:
    programs = arguments.program_directory.resolve()
    service = start_checkout(host, programs, seed=1, seconds=0)
    cluster = ServiceCluster(host, programs / "shadowtee", service)
    database_url = service.config["database"]["source_url"]
    production = Production(host, programs / "shadowtee-example", database_url, seed=1)
    production.add_customers(arguments.customer_count / CUSTOMER_COUNT - 1)
    cluster.config["replay"]["call_window"] = "1s"
    cluster.write_file("shadowtee.toml", tomli_w.dumps(cluster.config))
    cluster.write_file("policy.toml", POLICY_PATH.read_text())
    cluster.run_command("key generate masking.key")
    cluster.start_all_nodes()
    seconds = arguments.request_count / arguments.request_rate
    production.send_traffic(cluster.gateway_urls, arguments.request_rate, seconds)
    cluster.run_command("run stop --wait")
    generation = cluster.read_json("snapshot list")[0]
    print(json.dumps({"snapshot_bytes": generation["size_bytes"]}), flush=True)
    for _ in range(arguments.round_count):
        for backend in arguments.backends:
            print(json.dumps(measure_replay(cluster, production, backend)), flush=True)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="backends-") as name, Host(Path(name)) as host:
        host.directory.chmod(0o755)
        compare_backends(host, arguments)


if __name__ == "__main__":
    main()

"""Shadows real applications, and checks every verdict. `make application-test` runs it."""

import argparse
import json
import pickle
import shutil
import signal
import sys
import tempfile
import tomllib
from dataclasses import replace
from pathlib import Path
from typing import Any

from cluster import ServiceCluster, merge_settings
from drafting import describe_draft, run_setup
from harness.host import Host, show_progress
from pretix_shop.service import start_pretix
from replay import measure, usage
from replay.__main__ import print_result, summarize_workload
from replay.arguments import parse_setting
from replay.measure import Recording, record_traffic, replay_recording
from replay.process_kinds import classify_process
from replay.usage import UsageMonitor
from vendure_shop.service import start_vendure

APPLICATIONS = {"vendure": start_vendure, "pretix": start_pretix}
CANDIDATES = {"unchanged": "v1", "regressed": "v2", "draft": "v1"}
MIN_CORRECT_RATIO = 0.995
MIN_DRAFT_CORRECT_RATIO = 0.95
RECORDING_NAME = "recording.pickle"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="make application-test",
        description="Saves the traffic of real applications, replays it against their own version"
        " and one with regressions, and checks every verdict. The run `draft` has its own traffic"
        " and the unedited policy of `setup`. The last line of stdout is JSON."
        " The exit status is 1 if a target is missed.",
    )
    add_option = parser.add_argument
    add_option("--applications", nargs="+", choices=APPLICATIONS, default=list(APPLICATIONS))
    add_option("--runs", nargs="+", choices=CANDIDATES, default=list(CANDIDATES))
    add_option("--request-count", type=int, default=3000, help="at least; default: %(default)s")
    add_option("--seed", type=int, default=1)
    add_option("--shadowtee", type=Path, default="target/release/shadowtee")
    add_option(
        "--directory",
        type=Path,
        help="keeps each application's data, reports and misses in DIRECTORY/APPLICATION; if that"
        " has saved traffic, it is replayed again",
    )
    add_option("--timeout", type=float, default=3600, help="seconds for each run")
    add_option(
        "--set",
        type=parse_setting,
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="a setting of shadowtee.toml, such as replay.executor_count=1",
    )
    add_option("--group-count", type=int, default=30, help="groups of misses to print for a run")
    arguments = parser.parse_args()
    if any("compare" in setting for setting in arguments.set):
        parser.error("--set has a key of [compare]; no result may depend on a rule or a waiver")
    arguments.shadowtee = arguments.shadowtee.resolve()
    return arguments


def apply_settings(cluster: ServiceCluster, arguments: argparse.Namespace) -> None:
    for setting in arguments.set:
        merge_settings(cluster.config, setting)
    cluster.write_config()


def save_traffic(
    host: Host, name: str, arguments: argparse.Namespace, monitor: UsageMonitor, *, is_draft: bool
) -> None:
    """Start the application `name` in production, and save its traffic in `host.directory`."""
    service = APPLICATIONS[name](host, arguments.seed, arguments.request_count)
    cluster = ServiceCluster(host, arguments.shadowtee, service)
    if is_draft:
        run_setup(cluster)
    config = tomllib.loads((host.directory / "shadowtee.toml").read_text())
    apply_settings(cluster, arguments)
    if is_draft:
        cluster.start_all_nodes()
    run_number = cluster.get_newest_run() if is_draft else cluster.start_nodes()
    # `up` takes a snapshot only together with a live run.
    cluster.run_command(f"run stop {run_number} --cancel")
    show_progress("  sending traffic")
    recording = record_traffic(cluster, monitor)
    # `pickle` cannot store the service's own `send_traffic`.
    state = (replace(service, send_traffic=refuse_traffic), config, recording)
    (host.directory / RECORDING_NAME).write_bytes(pickle.dumps(state))


def refuse_traffic(_gateway_urls: list[str], _is_sample: bool) -> Any:
    raise RuntimeError("production has stopped")


def start_saved_cluster(
    host: Host, arguments: argparse.Namespace
) -> tuple[ServiceCluster, Recording]:
    service, config, recording = pickle.loads((host.directory / RECORDING_NAME).read_bytes())
    cluster = ServiceCluster(host, arguments.shadowtee, service)
    cluster.config = config
    apply_settings(cluster, arguments)
    cluster.start_all_nodes("--no-run")
    for run in cluster.query("run list"):
        if run["state"] == "running":
            cluster.run_command(f"run stop {run['id']} --cancel")
    return cluster, recording


def measure_run(
    cluster: ServiceCluster,
    monitor: UsageMonitor,
    recording: Recording,
    run_name: str,
    arguments: argparse.Namespace,
) -> dict[str, Any]:
    name = cluster.directory.name
    show_progress(f"  replaying {len(recording.truth)} requests as {run_name}")
    replay = replay_recording(cluster, monitor, recording, CANDIDATES[run_name], arguments.timeout)
    score, misses = cluster.score_verdicts(
        name, run_name, replay.run_number, recording.truth, is_regressed=run_name == "regressed"
    )
    result = summarize_workload(recording, replay, score)
    print_result(f"{name}/{run_name}", result, misses, arguments.group_count)
    gate = cluster.read_report(replay.run_number, run_name)["gate"]
    for check in gate["checks"] if run_name != "regressed" else []:
        for failure in check["failures"]:
            print(f"  the gate fails: {check['name']}: {failure}")
    result = {key: value for key, value in result.items() if not key.endswith("cpu_seconds")}
    missed_regressions = [id for id in score.planted_counts if not score.found_counts[id]]
    return result | {"passes_gate": gate["passed"], "missed_regressions": missed_regressions}


def summarize_runs(runs: dict[str, dict[str, Any]]) -> dict[str, Any]:
    correct_ratio = min(run["correct_ratio"] for run in runs.values())
    false_verdict_count = sum(run["false_verdict_count"] for run in runs.values())
    are_runs_correct = all(
        run["passes_gate"] == (name == "unchanged") and not run["missed_regressions"]
        for name, run in runs.items()
    )
    is_accurate = correct_ratio >= MIN_CORRECT_RATIO and not false_verdict_count
    return {
        "passed": is_accurate and are_runs_correct,
        "correct_ratio": correct_ratio,
        "false_verdict_count": false_verdict_count,
        "passes_own_gate": runs.get("unchanged", {}).get("passes_gate"),
    }


def measure_runs(
    name: str, directory: Path, run_names: list[str], arguments: argparse.Namespace
) -> dict[str, Any]:
    """Save the traffic of `name` in `directory`, unless it is there, and replay it."""
    monitor, is_draft = UsageMonitor(classify_process), run_names == ["draft"]
    show_progress(f"{name}, in {directory}")
    with monitor.sample_continuously():
        if not (directory / RECORDING_NAME).exists():
            directory.mkdir(parents=True)
            with Host(directory) as host:
                save_traffic(host, name, arguments, monitor, is_draft=is_draft)
        with Host(directory) as host:
            cluster, recording = start_saved_cluster(host, arguments)
            runs = {
                run_name: measure_run(cluster, monitor, recording, run_name, arguments)
                for run_name in run_names
            }
            leaks = cluster.find_unmasked_values()
    for leak in leaks:
        print(f"\n{name}: the scan for personal data failed: {leak}")
    return {"has_leak": bool(leaks), "runs": runs} | (describe_draft(cluster) if is_draft else {})


def measure_application(directory: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    name, result = directory.name, dict[str, Any](passed=True, has_leak=False, runs={})
    if run_names := [run_name for run_name in arguments.runs if run_name != "draft"]:
        result = measure_runs(name, directory, run_names, arguments)
        result |= summarize_runs(result["runs"])
    if "draft" in arguments.runs:
        draft = measure_runs(name, directory.with_name(f"{name}-draft"), ["draft"], arguments)
        run = draft["runs"]["draft"]
        is_accurate = run["correct_ratio"] >= MIN_DRAFT_CORRECT_RATIO
        result |= draft | {
            "passed": result["passed"] and is_accurate and not run["false_verdict_count"],
            "draft_correct_ratio": run["correct_ratio"],
            "has_leak": result["has_leak"] or draft["has_leak"],
            "runs": result["runs"] | draft["runs"],
        }
    return result | {"passed": result["passed"] and not result["has_leak"]}


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # These runs take minutes, and the benchmark's frequent polls would use a third of a core.
    measure.POLL_INTERVAL_SECONDS = usage.SAMPLE_INTERVAL_SECONDS = 1
    directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="applications-"))).resolve()
    if not arguments.directory:
        directory.chmod(0o755)
    results = {
        name: measure_application(directory / name, arguments) for name in arguments.applications
    }
    if not arguments.directory:
        shutil.rmtree(directory)
    print(json.dumps(results))
    return int(not all(result["passed"] for result in results.values()))


if __name__ == "__main__":
    sys.exit(main())

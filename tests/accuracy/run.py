"""Measures the share of requests that get the correct verdict. `make accuracy` runs it."""

import json
import shutil
import signal
import sys
import tempfile
import time
from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import Service, ServiceCluster, merge_settings
from delivery_service import start_delivery
from harness.host import Host, select_ports, show_progress
from kiosk_service import start_kiosk
from options import NO_CONTEXT, SELF_COMPARISON, parse_arguments
from orders_service import start_orders
from scoring import Score, Truth, check_gate, format_misses, list_false_gate_failures
from services import start_checkout, start_pantry


@dataclass
class RunResult:
    """The score of one run of one service."""

    name: str
    score: Score
    is_gate_passed: bool
    missed_targets: list[str]

    def summarize(self) -> dict[str, Any]:
        summary = {key: value for key, value in self.score.summarize().items() if key != "recall"}
        return summary | {"gate_passed": self.is_gate_passed, "passed": not self.missed_targets}


def start_service(host: Host, name: str, arguments: Namespace) -> Service:
    seed, seconds = arguments.seed, arguments.seconds
    rate = {"request_rate": arguments.rate} if arguments.rate else {}
    if name == "delivery":
        request_count, features = arguments.self_comparison, arguments.features
        return start_delivery(
            host, seed, seconds, **rate, request_count=request_count, features=features
        )
    if name == "kiosk":
        return start_kiosk(host, seed, seconds, **rate)
    if name == "checkout":
        return start_checkout(host, arguments.program_directory, seed, seconds, **rate)
    if name == "orders":
        return start_orders(host, arguments.program_directory, seed, seconds, **rate)
    # Calls without context replay slowly, as unanswered ones are retried.
    duration = seconds // 4 if name == NO_CONTEXT else seconds
    return start_pantry(host, seed, duration, **rate, has_context=name != NO_CONTEXT)


def get_candidate(service: Service, run_name: str) -> str:
    candidates = {"production": "v1", "unchanged": service.unchanged_candidate, "regressed": "v2"}
    return candidates[run_name.partition("-")[2]]


def execute_runs(cluster: ServiceCluster, arguments: Namespace) -> tuple[Truth, dict[str, int]]:
    """Send the traffic once, and return its truth and each run's number."""
    service = cluster.service
    # A later run takes its range from a live one.
    live_names = [name for name in arguments.runs if name.startswith("live")] or ["live-unchanged"]
    merge_settings(cluster.config, arguments.settings)
    cluster.config["replay"]["candidate"] = get_candidate(service, live_names[0])
    cluster.write_config()
    first_run = cluster.start_nodes()
    live_runs = {live_names[0]: first_run} | {
        name: cluster.start_run(f"--candidate {get_candidate(service, name)}")
        for name in live_names[1:]
    }
    show_progress("  sending traffic")
    truth = service.send_traffic(cluster.gateway_urls, False)
    show_progress(f"  waiting for the live verdicts on {len(truth)} requests")
    for run_number in live_runs.values():
        cluster.run_command(f"run stop {run_number}")
    # Each run waits for `call_window` after its last request, so a short test overlaps them.
    if not arguments.short:
        cluster.wait_for_runs(live_runs.values(), arguments.timeout)
    runs = dict(live_runs)
    for name in arguments.runs:
        if name not in runs:
            show_progress(f"  replaying as {name}")
            candidate = get_candidate(service, name)
            runs[name] = cluster.start_run(f"--range-of {first_run} --candidate {candidate}")
            cluster.wait_for_runs([runs[name]], arguments.timeout)
    if arguments.short:
        cluster.wait_for_runs(live_runs.values(), arguments.timeout)
    return truth, {name: runs[name] for name in arguments.runs}


def score_run(
    cluster: ServiceCluster,
    name: str,
    run_name: str,
    run_number: int,
    truth: Truth,
    arguments: Namespace,
) -> RunResult:
    """Score a run of the service `name`, and print its misses."""
    service, is_regressed = cluster.service, run_name.endswith("regressed")
    score, misses = cluster.score_verdicts(
        name, run_name, run_number, truth, is_regressed=is_regressed
    )
    gate = cluster.read_report(run_number, run_name)["gate"]
    if run_name == SELF_COMPARISON or arguments.short:
        failures = score.list_short_run_failures()
    else:
        failures = score.list_missed_targets()
    racy_route = service.racy_route if is_regressed else None
    # A short run has about 30 requests on that route, too few for the gate's significance test.
    failures += check_gate(
        gate, is_regressed=is_regressed, racy_route=racy_route, requires_race=not arguments.short
    )
    gate_failures = [] if is_regressed else list_false_gate_failures(gate, truth)
    if gate_failures and not arguments.short:
        failures.append("the gate failed a correct candidate")

    summary = score.summarize()
    print(f"\n{name}/{run_name} (run {run_number}): {summary['correct_ratio']:.3%} correct")
    print(f"  outcomes: {json.dumps(summary['outcomes'])}")
    sections = {
        "misses, as count, route | verdict | reason | fields": format_misses(
            misses, arguments.group_count
        ),
        "false failures of the gate": [f"    {failure}" for failure in gate_failures],
        "missed targets": [f"    {failure}" for failure in failures],
    }
    for title, section_lines in sections.items():
        if section_lines:
            print(f"  {title}:", *section_lines, sep="\n", flush=True)
    return RunResult(f"{name}/{run_name}", score, gate["passed"], failures)


def measure_service(name: str, arguments: Namespace) -> tuple[list[RunResult], list[str]]:
    """Return the result of each run, and the findings of unmasked data."""
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-"))
    directory.chmod(0o755)
    show_progress(f"{name}, in {directory}")
    with Host(directory) as host:
        service = start_service(host, name, arguments)
        cluster = ServiceCluster(host, arguments.shadowtee, service, arguments.gateway_count)
        truth, runs = execute_runs(cluster, arguments)
        results = [score_run(cluster, name, *run, truth, arguments) for run in runs.items()]
        leaks = [] if arguments.self_comparison else cluster.find_unmasked_values()
    if not arguments.keep:
        shutil.rmtree(directory)
    return results, leaks


def summarize_runs(results: list[RunResult]) -> dict[str, Any]:
    total = Score()
    for result in results:
        total.merge(result.score)
    runs = {result.name: result.summarize() for result in results}
    minimum_keys = ("min_route_ratio", "min_recall")
    minimums = {key: min(run[key] for run in runs.values()) for key in minimum_keys}
    return total.summarize() | minimums | {"runs": runs}


def main() -> int:
    arguments, started_at = parse_arguments(), time.monotonic()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.ports:
        select_ports(arguments.ports)
    with_context: list[RunResult] = []
    without_context: list[RunResult] = []
    has_leak = False
    for name in arguments.services:
        results, leaks = measure_service(name, arguments)
        (without_context if name == NO_CONTEXT else with_context).extend(results)
        for leak in leaks:
            print(f"\n{name}: the scan for personal data failed: {leak}")
            has_leak = True

    scored_runs = with_context or without_context
    is_passed = not has_leak and not any(result.missed_targets for result in scored_runs)
    summary = {"passed": is_passed, "has_leak": has_leak} | summarize_runs(scored_runs)
    if without_context:
        summary["without_context"] = summarize_runs(without_context)
    print(json.dumps(summary | {"seconds": round(time.monotonic() - started_at)}))
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(main())

"""Measures each workload, and prints its misses, its CPU time and a last line of JSON."""

import json
import os
import shutil
import signal
import sys
import tempfile
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.host import Host, show_progress
from scoring import WRONG_OUTCOMES, Miss, Score, format_misses

from .arguments import parse_arguments
from .causes import LOG_FILTER, print_causes, summarize_causes
from .live import read_verdict_delay, run_live
from .measure import (
    Recording,
    Replay,
    read_causes,
    record_traffic,
    replay_recording,
    run_workers,
    start_cluster,
)
from .process_kinds import CLUSTER_PATTERNS, PRODUCTION_PATTERNS, SHADOW_PATTERNS, classify_process
from .usage import UsageMonitor


def select_kinds(cpu_seconds: dict[str, float], kinds: Iterable[str]) -> dict[str, float]:
    return {kind: round(cpu_seconds.get(kind, 0), 3) for kind in kinds}


def summarize_workload(recording: Recording, replay: Replay, score: Score) -> dict[str, Any]:
    request_count, summary = len(recording.truth), score.summarize()
    verdict_count = request_count - score.outcomes["no_verdict"]
    shadow_seconds = select_kinds(replay.cpu_seconds, SHADOW_PATTERNS)
    production_seconds = select_kinds(recording.cpu_seconds, PRODUCTION_PATTERNS)
    seconds_ratio = sum(shadow_seconds.values()) / sum(production_seconds.values())
    cpu_ratio = round(seconds_ratio * request_count / verdict_count, 2) if verdict_count else None
    return {
        "correct_verdicts_per_second": round(score.outcomes["correct"] / replay.seconds, 1),
        "correct_ratio": summary["correct_ratio"],
        "cpu_ratio": cpu_ratio,
        "first_verdict_seconds": replay.first_verdict_seconds,
        "peak_memory_mib": round(replay.peak_memory_mib),
        "false_verdict_count": sum(score.outcomes[outcome] for outcome in WRONG_OUTCOMES),
        "is_finished": replay.is_finished,
        "replay_seconds": round(replay.seconds, 2),
        "request_count": request_count,
        "verdict_count": verdict_count,
        "outcomes": summary["outcomes"],
        "recall": summary["recall"],
        "shadow_cpu_seconds": shadow_seconds,
        "production_cpu_seconds": production_seconds,
        "cluster_cpu_seconds": select_kinds(replay.cpu_seconds, CLUSTER_PATTERNS),
    }


def print_result(name: str, result: dict[str, Any], misses: list[Miss], group_count: int) -> None:
    print(
        f"\n{name}: {result['correct_verdicts_per_second']} correct verdicts/s,"
        f" {result['correct_ratio']:.3%} of {result['request_count']} requests,"
        f" CPU ratio {result['cpu_ratio']}, {result['peak_memory_mib']} MiB,"
        f" first verdict after {result['first_verdict_seconds']} s"
    )
    if misses:
        print("  misses, as count, route | verdict | reason | fields:")
        print(*format_misses(misses, group_count), sep="\n")
    for title, key, unit in (
        ("the shadow's CPU", "shadow_cpu_seconds", "verdict"),
        ("production's CPU", "production_cpu_seconds", "request"),
        ("CPU outside the ratio, during the replay", "cluster_cpu_seconds", "verdict"),
    ):
        print(f"  {title}:")
        count = result[f"{unit}_count"]
        for kind, seconds in sorted(result[key].items(), key=lambda item: -item[1]):
            mean = f"{1e6 * seconds / count:10.0f} µs per {unit}" if count else ""
            print(f"    {kind:22}{seconds:9.2f} s{mean}", flush=True)


def measure_workload(name: str, arguments: Namespace) -> dict[str, Any]:
    directory = Path(tempfile.mkdtemp(prefix=f"bench-{name}-"))
    directory.chmod(0o755)
    show_progress(f"{name}, in {directory}")
    monitor, is_regressed = UsageMonitor(classify_process), not arguments.unchanged
    with Host(directory) as host, monitor.sample_continuously():
        cluster = start_cluster(host, name, arguments)
        show_progress("  sending traffic")
        candidate = "v2" if is_regressed else cluster.service.unchanged_candidate
        if arguments.live:
            recording, replay = run_live(cluster, monitor, candidate, arguments.timeout)
        else:
            recording = record_traffic(cluster, monitor)
        false_verdict_count = 0
        for binary in arguments.worker_binaries or [None]:
            with run_workers(cluster, binary):
                if not arguments.live:
                    show_progress(f"  replaying {len(recording.truth)} requests")
                    replay = replay_recording(
                        cluster, monitor, recording, candidate, arguments.timeout
                    )
                causes = read_causes(directory, replay.run_number)
            score, misses = cluster.score_verdicts(
                name, candidate, replay.run_number, recording.truth, is_regressed=is_regressed
            )
            if arguments.keep:
                cluster.read_report(replay.run_number, candidate)
            result = summarize_workload(recording, replay, score)
            result["work_counts"] = summarize_causes(causes)
            title = f"{name} on {binary}" if binary else name
            print_result(title, result, misses, arguments.group_count)
            print_causes(causes)
            if arguments.live:
                result["verdict_delay"] = read_verdict_delay(cluster, replay.run_number)
                print(f"  verdict delay: {result['verdict_delay']}")
            false_verdict_count += result["false_verdict_count"]
    if not arguments.keep:
        shutil.rmtree(directory)
    return result | {"false_verdict_count": false_verdict_count}


def main() -> int:
    arguments = parse_arguments()
    os.environ.setdefault("SHADOWTEE_LOG", LOG_FILTER)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = {name: measure_workload(name, arguments) for name in arguments.workloads}
    print(json.dumps(results))
    return int(any(result["false_verdict_count"] for result in results.values()))


if __name__ == "__main__":
    sys.exit(main())

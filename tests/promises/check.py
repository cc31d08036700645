"""Checks a run's output directory, shows that each check can fail, and exits with 1 if one does."""

import argparse
import gc
import json
import os
import sys
from collections import Counter
from pathlib import Path

from promises.checks import grade_verdicts, list_protected_requests
from promises.corruptions import CORRUPTIONS, Check, Corruption
from promises.evidence import Evidence, get_request_id
from promises.records import Json


def print_summary(evidence: Evidence) -> None:
    faults = Counter(event["role"] for event in evidence.events if event["event"] == "fault")
    print(f"faults: {dict(faults)}\nrequests: {len(evidence.requests)}")
    paths = {"proxies up": list_protected_requests(evidence), "no proxy": evidence.direct_requests}
    for path, requests in paths.items():
        latencies = sorted((request["time"] - request["start_time"]) * 1e3 for request in requests)
        if latencies:
            p99, maximum = latencies[len(latencies) * 99 // 100], latencies[-1]
            print(f"{path}: {len(latencies)} requests, p99 {p99:.0f} ms, maximum {maximum:.0f} ms")
    print(f"cluster: {evidence.ledger['cluster']}\nruns: {evidence.ledger['runs']}")
    for run in evidence.verdicts:
        grades = Counter(grade_verdicts(evidence, run).values())
        share = grades["correct"] / len(evidence.requests)
        print(f"{run}: {share:.2%} of the requests have a correct verdict: {dict(grades)}")


def measure_coverage_loss(evidence: Evidence) -> Json:
    """Counts the live run's saved requests that lack a conclusive verdict, per dropped copy."""
    saved_ids = set(map(get_request_id, evidence.list_inbound_captures()))
    served_ids = {entry["id"] for entry in evidence.service_requests} & evidence.requests.keys()
    # The ledger's `gateway_lost` is an upper bound, which would lower the ratio.
    dropped_count = len(served_ids - saved_ids)
    verdicts = evidence.verdicts["live"]
    reasons = Counter(line["reason"] for line in verdicts if line["verdict"] == "inconclusive")
    run = evidence.ledger["runs"]["1"]
    reasons += Counter(run["dropped"]) + Counter(pending=run["pending"])

    def compute_ratio(request_count: int) -> float | None:
        return round(request_count / dropped_count, 4) if dropped_count else None

    return {
        "dropped_copy_count": dropped_count,
        "requests_without_verdict": dict(reasons.most_common()),
        "requests_without_verdict_per_dropped_copy": compute_ratio(reasons.total()),
        "requests_without_verdict_per_dropped_copy_by_reason": {
            reason: compute_ratio(count) for reason, count in reasons.most_common()
        },
    }


def is_corruption_detected(evidence: Evidence, check: Check, corrupt: Corruption) -> bool:
    """Runs `check` in a child process, on a corrupted copy of `evidence`."""
    if (process_id := os.fork()) == 0:
        try:
            corrupt(evidence)
            os._exit(0 if any(check(evidence)) else 1)
        finally:
            os._exit(2)
    return os.waitpid(process_id, 0)[1] == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--clock-tolerance", type=float, default=0, help="seconds by which hosts' clocks may differ"
    )
    arguments = parser.parse_args()
    gc.disable()  # The evidence is millions of objects without cycles.
    evidence = Evidence(arguments.output_directory, arguments.clock_tolerance)
    print_summary(evidence)
    failed_checks = []
    for check, corruptions in CORRUPTIONS.items():
        violations = list(check(evidence))
        for index, corrupt in enumerate([] if violations else corruptions):
            if not is_corruption_detected(evidence, check, corrupt):
                violations.append(f"the check did not notice corruption {index}")
        if violations:
            failed_checks.append(check.__name__)
        print(f"{'FAIL' if violations else 'pass'} {check.__name__}: {len(violations)} violations")
        for violation in violations[:5]:
            print(f"    {violation[:600]}")
    result = {"failed_checks": failed_checks, "request_count": len(evidence.requests)}
    print(json.dumps(result | measure_coverage_loss(evidence)))
    sys.exit(bool(failed_checks))


if __name__ == "__main__":
    main()

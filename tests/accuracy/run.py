"""Measures the share of requests that get the correct verdict. `make accuracy` runs it.

The last line of stdout is JSON. The exit status is 1 if a target is missed.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from cluster import Cluster
from host import Host, show_progress
from scoring import Score
from services import start_checkout, start_pantry

MIN_CORRECT_RATIO = 0.999
MAX_FALSE_MISMATCH_RATIO = 0.0001
MIN_RECALL = 0.99
# It is scored separately, and the targets do not apply to it.
NO_CONTEXT = "pantry-no-context"
SERVICES = ["checkout", "pantry", NO_CONTEXT]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program-directory", type=Path, default="target/release")
    parser.add_argument("--services", nargs="+", choices=SERVICES, default=SERVICES)
    parser.add_argument("--seconds", type=int, default=120, help="of traffic for each service")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", action="store_true", help="keep the reports, logs and data")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    programs, seed, seconds = (
        arguments.program_directory.resolve(),
        arguments.seed,
        arguments.seconds,
    )
    with_context, without_context = Score(), Score()
    for name in arguments.services:
        directory = Path(tempfile.mkdtemp(prefix=f"{name}-"))
        directory.chmod(0o755)
        show_progress(f"{name}, in {directory}")
        with Host(directory) as host:
            if name == "checkout":
                service = start_checkout(host, programs, seed, seconds)
            else:
                # Calls without context replay slowly, as unanswered ones are retried.
                duration = seconds // 4 if name == NO_CONTEXT else seconds
                service = start_pantry(host, seed, duration, has_context=name != NO_CONTEXT)
            truth, verdict_lines = Cluster(host, programs / "shadowtee", service).shadow_traffic()
        own_score = Score()
        for score in (own_score, without_context if name == NO_CONTEXT else with_context):
            score.add_service(name, service.regressions, truth, verdict_lines)
        print(name, json.dumps(own_score.summarize(), indent=2), flush=True)
        if not arguments.keep:
            shutil.rmtree(directory)

    result = (with_context if with_context.outcomes else without_context).summarize()
    if without_context.outcomes:
        result["without_context"] = without_context.summarize()
    print(json.dumps(result))
    meets_targets = (
        result["correct_ratio"] >= MIN_CORRECT_RATIO
        and result["false_mismatch_ratio"] <= MAX_FALSE_MISMATCH_RATIO
        and result["min_recall"] >= MIN_RECALL
    )
    return 0 if meets_targets else 1


if __name__ == "__main__":
    sys.exit(main())

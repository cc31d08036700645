"""Measures the tee's cost to users. The last line of stdout is a JSON object.

Run it with `make bench-gateway ARGUMENTS='--suites burst --rounds 3'`.
"""

import argparse
import json
import os
import random
import sys
from dataclasses import asdict
from pathlib import Path

from gateway.cases import SUITES, Case
from gateway.measure import Result
from gateway.scheduler import run_cases
from gateway.summary import Results, format_tables, summarize


def load_results(results_file: Path | None, cases: list[Case]) -> Results:
    results: Results = {case: [] for case in cases}
    if results_file and results_file.exists():
        for row in map(json.loads, results_file.read_text().splitlines()):
            results.get(Case(**row["case"]), []).append(Result(**row["result"]))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(prog="gateway", description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=["burst", "saturation"])
    parser.add_argument("--proxies", nargs="+", help="run only the cases of these proxies")
    parser.add_argument("--states", nargs="+", help="run only the cases in these states")
    parser.add_argument("--rounds", type=int, default=5, help="each runs every case once")
    parser.add_argument("--seconds", type=float, default=5, help="the length of one measurement")
    parser.add_argument(
        "--results-file", type=Path, help="JSON Lines; its earlier rounds count too"
    )
    arguments = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin"
    cases = [
        case
        for case in dict.fromkeys(case for suite in arguments.suites for case in SUITES[suite])
        if case.proxy in (arguments.proxies or [case.proxy])
        and case.state in (arguments.states or [case.state])
    ]
    results = load_results(arguments.results_file, cases)
    order = [case for _ in range(arguments.rounds) for case in random.sample(cases, len(cases))]
    order.sort(key=lambda case: case.rate is None)  # Saturated cases would disturb paced ones.
    for case, result in run_cases(order, arguments.seconds):
        print(f"{case}: p99 {result.p99_ms} ms, {result.rate:.0f}/s", file=sys.stderr)
        results[case].append(result)
        if arguments.results_file:
            with arguments.results_file.open("a") as output:
                print(json.dumps({"case": asdict(case), "result": asdict(result)}), file=output)
    print(format_tables(results))
    print(json.dumps(summarize(results, arguments.suites)))


if __name__ == "__main__":
    main()

"""Measures the tee's cost to users. The last line of stdout is a JSON object.

Run it with `make bench-gateway ARGUMENTS='--suites states --rounds 3'`.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from gateway.cases import SUITES, Case
from gateway.cluster import run_cluster
from gateway.measure import Bench, Result
from gateway.processes import Cores
from gateway.proxies import UPSTREAM_PORT
from gateway.summary import Results, format_table, summarize

NAMESPACE_VARIABLE = "SHADOWTEE_BENCH_NAMESPACE"


def enter_network_namespace() -> None:
    """Re-executes in a namespace with only `lo`, which allows fixed ports and packet filters."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.environ["PATH"] += ":/usr/sbin"
        user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--net", *user_flags, *sys.orig_argv])
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit(f"{NAMESPACE_VARIABLE} is set outside the benchmark's network namespace; unset it")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def load_results(results_file: Path, cases: list[Case]) -> Results:
    results: Results = {case: [] for case in cases}
    for row in map(json.loads, results_file.read_text().splitlines()):
        results.get(Case(**row["case"]), []).append(Result(**row["result"]))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(prog="gateway", description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=["states", "saturation"])
    parser.add_argument("--rounds", type=int, default=5, help="each runs every case once")
    parser.add_argument("--seconds", type=float, default=5, help="the length of one measurement")
    parser.add_argument(
        "--results-file", type=Path, help="JSON Lines; its earlier rounds count too"
    )
    arguments = parser.parse_args()
    enter_network_namespace()
    cases = list(dict.fromkeys(case for suite in arguments.suites for case in SUITES[suite]))
    with ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="shadowtee-bench-"))
        )
        results_file = arguments.results_file or directory / "results.jsonl"
        results_file.touch()
        cores = Cores.assign()
        bench = Bench(stack.enter_context(run_cluster(directory, cores)), cores, arguments.seconds)
        bench.start_echo_server(stack, UPSTREAM_PORT, delay_ms=0)
        bench.measure_load(Case("direct", "off"), UPSTREAM_PORT, [])  # Warms up the upstream.
        for _ in range(arguments.rounds):
            is_odd_round = len(load_results(results_file, cases)[cases[0]]) % 2
            for case in reversed(cases) if is_odd_round else cases:
                result = bench.measure_case(case)
                print(f"{case}: p99 {result.p99_ms} ms, {result.rate:.0f}/s", file=sys.stderr)
                with results_file.open("a") as output:
                    print(json.dumps({"case": asdict(case), "result": asdict(result)}), file=output)
        results = load_results(results_file, cases)
    print(format_table(results))
    print(json.dumps(summarize(results, arguments.suites)))


if __name__ == "__main__":
    main()

"""Runs every benchmark that has a target, and merges the JSON objects on their last lines.

Standard input is the output of `cargo build --message-format=json`. Run it with `make bench`.
"""

import argparse
import json
import os
import subprocess
import sys
import time

HEADLINE_KEYS = [
    "added_p99_ms",
    "added_cpu_ratio_to_envoy",
    "gateway_throughput_ratio_to_best_peer",
    "log_cpu_us_per_capture",
    "compared_per_core_second",
]
MAX_REPEAT_COUNT = 3
"""Only the latency needs more rounds."""


def read_executables() -> dict[str, str]:
    """`cargo bench` would rebuild each benchmark, with other settings than the one build had."""
    artifacts = [message for message in map(json.loads, sys.stdin) if message.get("executable")]
    return {artifact["target"]["name"]: artifact["executable"] for artifact in artifacts}


def build_gateway_command(suite: str, round_count: int) -> list[str]:
    return [sys.executable, "-B", "-m", "gateway", "--suites", suite, f"--rounds={round_count}"]


def list_headline_commands(executables: dict[str, str], round_count: int) -> list[list[str]]:
    repeat_count = min(round_count, MAX_REPEAT_COUNT)
    cores = (sorted(os.sched_getaffinity(0)) * 6)[-6:]
    log_node_cores = "/".join(f"{cores[index]},{cores[index + 1]}" for index in [0, 2, 4])
    return [
        build_gateway_command("burst", round_count),
        build_gateway_command("saturation", repeat_count),
        [executables["capture_path"], "log", "--cpus", log_node_cores],
        [executables["replay"], "--session-count=20000", f"--repeat-count={repeat_count}"],
    ]


def list_component_commands(executables: dict[str, str]) -> list[list[str]]:
    return [
        [executables["copy"]],
        [executables["shedding"]],
        [executables["capture_path"], "agent"],
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=7, help="each runs every latency case once")
    parser.add_argument(
        "--headline-only", action="store_true", help="omit the tee's and the agent's own benchmarks"
    )
    arguments, executables = parser.parse_args(), read_executables()
    commands = [] if arguments.headline_only else list_component_commands(executables)
    commands += list_headline_commands(executables, arguments.rounds)
    figures: dict[str, object] = {}
    seconds_by_command = []
    user_error_count = 0
    for command in commands:
        start = time.monotonic()
        output = subprocess.check_output(command, text=True)
        seconds_by_command.append(round(time.monotonic() - start))
        print(f"$ {' '.join(command)}  # {seconds_by_command[-1]} s\n{output}", flush=True)
        result = json.loads(output.splitlines()[-1])
        user_error_count += result.pop("user_error_count", 0)
        figures |= result
    figures["seconds_by_command"] = seconds_by_command
    headline = {key: figures[key] for key in HEADLINE_KEYS}
    print(json.dumps(headline | {"user_error_count": user_error_count} | figures))


if __name__ == "__main__":
    main()

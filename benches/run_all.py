"""Runs every benchmark that has a target, and merges the JSON objects on their last lines.

Standard input is the output of `cargo build --message-format=json`. Run it with `make bench`.
"""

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


def read_executables() -> dict[str, str]:
    """`cargo bench` would rebuild each benchmark, with other settings than the one build had."""
    artifacts = [message for message in map(json.loads, sys.stdin) if message.get("executable")]
    return {artifact["target"]["name"]: artifact["executable"] for artifact in artifacts}


def build_gateway_command(suite: str, round_count: int) -> list[str]:
    return [sys.executable, "-B", "-m", "gateway", "--suites", suite, f"--rounds={round_count}"]


def list_commands(executables: dict[str, str]) -> list[list[str]]:
    cores = (sorted(os.sched_getaffinity(0)) * 6)[-6:]
    log_node_cores = "/".join(f"{cores[index]},{cores[index + 1]}" for index in [0, 2, 4])
    return [
        [executables["copy"]],
        [executables["shedding"]],
        build_gateway_command("burst", round_count=7),
        build_gateway_command("saturation", round_count=3),
        [executables["capture_path"], "agent"],
        [executables["capture_path"], "log", "--cpus", log_node_cores],
        [executables["replay"], "--session-count=20000"],
    ]


def main() -> None:
    figures: dict[str, object] = {}
    user_error_count = 0
    for command in list_commands(read_executables()):
        start = time.monotonic()
        output = subprocess.check_output(command, text=True)
        print(f"$ {' '.join(command)}  # {time.monotonic() - start:.0f} s\n{output}", flush=True)
        result = json.loads(output.splitlines()[-1])
        user_error_count += result.pop("user_error_count", 0)
        figures |= result
    headline = {key: figures[key] for key in HEADLINE_KEYS}
    print(json.dumps(headline | {"user_error_count": user_error_count} | figures))


if __name__ == "__main__":
    main()

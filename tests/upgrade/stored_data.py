"""Replays what a demo of the previous release stored: its captures, snapshot and runs."""

import subprocess
from pathlib import Path
from typing import Any

from .nodes import Nodes, Release, check_equal

DEMO_ARGUMENTS = ["--duration", "10s", "--rate", "100", "--customer-count", "300"]
STORAGE_NODES = ["log-1", "log-2", "log-3", "controller-1"]
WORKERS = ["worker-1", "worker-2"]


def read_contents(release: Release) -> dict[str, list[Any]]:
    verdicts = release.read_lines("report --run 1 --format jsonl")
    return {
        "captures": release.read_lines("capture export"),
        "verdicts": sorted((verdict["capture_id"], verdict["verdict"]) for verdict in verdicts),
    }


def replay_range(release: Release, candidate: str) -> Any:
    result = release.run_command(f"run start --range-of 1 --candidate {candidate} --wait")
    check_equal(f"the exit status after {result.stderr}", result.returncode, 0)
    return release.read_json("report")


def check_stored_data(old_program: Path, new_program: Path, directory: Path) -> dict[str, Any]:
    command = [str(old_program), "demo", "--directory", str(directory), *DEMO_ARGUMENTS]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    old = Release(old_program, directory / "shadow/shadowtee.toml")
    new = old.with_tiering(new_program)
    with Nodes(directory / "shadow") as nodes:
        for name in STORAGE_NODES:
            nodes.start_node(name, old)
        expected = read_contents(old)
    with Nodes(directory / "shadow") as nodes:
        for name in STORAGE_NODES + WORKERS:
            nodes.start_node(name, new)
        nodes.wait_for_objects(expected["captures"][-1]["timestamp"])
        check_equal("the contents", read_contents(new), expected)
        fixed, faulty = [replay_range(new, candidate) for candidate in ["v2-fixed", "v2"]]
    request_count = len(expected["verdicts"])
    for report in [fixed, faulty]:
        check_equal("the compared requests", report["ledger"]["compared"], request_count)
    check_equal("the fixed version's matches", fixed["verdicts"]["match"], request_count)
    check_equal("the faulty version has mismatches", faulty["verdicts"]["mismatch"] > 0, True)
    return {"requests": request_count, "fixed": fixed["verdicts"], "faulty": faulty["verdicts"]}

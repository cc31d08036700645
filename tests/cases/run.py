"""Run case scripts, each in its own network, mount and PID namespaces. See docs/case-scripts.md."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.case_support import BUG_EXIT_STATUS

CASES_DIRECTORY = Path(__file__).resolve().parent
HARNESS_DIRECTORY = CASES_DIRECTORY / "harness"
EXPECTED_FAILURES_PATH = CASES_DIRECTORY / "expected_failures.txt"
EXTENDED_SCRIPTS_PATH = CASES_DIRECTORY / "extended_scripts.txt"
RACE_MARKER = "(race)"
PRINTED_LINE_COUNT = 30
DEFAULT_PROGRAMS = {
    "SHADOWTEE": "target/release/shadowtee",
    "RELEASED_SHADOWTEE": ".tools/previous-release/shadowtee",
    "PREVIOUS_SHADOWTEE": ".tools/release-1932c43/shadowtee",
    "ENVOY_MODULE": "target/release/libshadowtee_envoy.so",
    "ENVOY": ".tools/python/bin/envoy",
}
# The shell stays PID 1, which reaps orphans and ignores signals without a handler.
NAMESPACE_COMMAND = [
    *["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"],
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && /usr/bin/python3 -B "$@"; exit $?',
    "bash",
]


def list_scripts():
    paths = sorted(CASES_DIRECTORY.glob("*/*.py"))
    return [f"{path.parent.name}/{path.name}" for path in paths if path.parent != HARNESS_DIRECTORY]


def read_list(path):
    """Return a map from each script in `path` to the rest of its line."""
    lines = [line for line in path.read_text().splitlines() if line and not line.startswith("#")]
    entries = dict(line.split(maxsplit=1) for line in lines)
    if unknown_scripts := entries.keys() - set(list_scripts()):
        sys.exit(f"{path} lists scripts that do not exist: {sorted(unknown_scripts)}")
    return entries


def select_scripts(names, includes_extended):
    """A script that is named itself is selected even if it is an extended one."""
    scripts = list_scripts()
    if unknown_names := set(names) - {*scripts, *map(os.path.dirname, scripts)}:
        sys.exit(f"{CASES_DIRECTORY} has no script or directory {sorted(unknown_names)}")
    excluded_scripts = {} if includes_extended else read_list(EXTENDED_SCRIPTS_PATH)
    return [
        script
        for script in scripts
        if script in names
        or (script not in excluded_scripts and (not names or os.path.dirname(script) in names))
    ]


def run_script(script, log_path, arguments):
    """Return "pass", "bug", or "error" after a crash or a timeout."""
    environment = os.environ | {"PYTHONPATH": str(HARNESS_DIRECTORY), "PYTHONUNBUFFERED": "1"}
    for variable, default_path in DEFAULT_PROGRAMS.items():
        environment[variable] = os.path.abspath(os.environ.get(variable, default_path))
    command = [*NAMESPACE_COMMAND, CASES_DIRECTORY / script, *["--control"] * arguments.control]
    with (
        tempfile.TemporaryDirectory(prefix="case", ignore_cleanup_errors=True) as directory,
        log_path.open("w") as log_file,
    ):
        os.chmod(directory, 0o755)
        try:
            exit_status = subprocess.run(
                command,
                env=environment | {"TMPDIR": directory},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                timeout=arguments.timeout,
            ).returncode
        except subprocess.TimeoutExpired:
            print(f"timeout after {arguments.timeout} s", file=log_file)
            return "error"
    return {0: "pass", BUG_EXIT_STATUS: "bug"}.get(exit_status, "error")


def classify_outcome(outcome, expected_failure):
    """`expected_failure` is the script's entry in the list, or None. Upper case fails the run."""
    if outcome == "error":
        return "ERROR"
    if expected_failure is None:
        return "pass" if outcome == "pass" else "FAIL"
    if outcome == "bug":
        return "expected-failure"
    return "race-pass" if expected_failure.endswith(RACE_MARKER) else "UNEXPECTED-PASS"


def update_expected_failures(results, expected_failures):
    entries = dict(expected_failures)
    for script, result in results.items():
        if result == "UNEXPECTED-PASS":
            del entries[script]
        elif result == "FAIL":
            bug_id = re.match(r'r?"""([A-Z\d, -]+):', (CASES_DIRECTORY / script).read_text())
            entries[script] = bug_id[1] if bug_id else "no ID"
    header = [line for line in EXPECTED_FAILURES_PATH.read_text().splitlines() if line[:1] == "#"]
    lines = header + [f"{script} {entry}" for script, entry in sorted(entries.items())]
    EXPECTED_FAILURES_PATH.write_text("\n".join(lines) + "\n")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="directories or scripts (default: all)")
    parser.add_argument("--extended", action="store_true", help="include the extended scripts")
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--control", action="store_true", help="omit each script's trigger")
    modes.add_argument("--update", action="store_true", help="rewrite the expected failures")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument("--timeout", type=int, default=1200, help="in seconds, for each script")
    parser.add_argument("--output-directory", type=Path, default=Path("target/cases"))
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    scripts = select_scripts(arguments.names, arguments.extended)
    expected_failures = {} if arguments.control else read_list(EXPECTED_FAILURES_PATH)

    def run_and_print(script):
        log_path = arguments.output_directory / Path(script.replace("/", "-")).with_suffix(".log")
        start_time = time.monotonic()
        outcome = run_script(script, log_path, arguments)
        result = classify_outcome(outcome, expected_failures.get(script))
        lines = log_path.read_text(errors="replace").strip().splitlines() or [""]
        text = f"{result} {script} ({time.monotonic() - start_time:.0f} s): {lines[-1][:300]}\n"
        if result.isupper():
            text += "".join(f"    {line[:300]}\n" for line in lines[-PRINTED_LINE_COUNT:])
        print(text, end="", flush=True)
        return result

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = dict(zip(scripts, executor.map(run_and_print, scripts), strict=True))
    print(", ".join(f"{count} {result}" for result, count in Counter(results.values()).items()))
    if arguments.update:
        update_expected_failures(results, expected_failures)
    failures = [f"{result} {script}" for script, result in results.items() if result.isupper()]
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()

"""Extends cluster.py for `masking`. A test function ends by raising `Result`."""

import sys
from pathlib import Path

import cluster
from case_support import exit_with_summary
from cluster import wait_until


def has_control_flag():
    """Whether the script runs with `--control`, which omits the trigger."""
    return "--control" in sys.argv[1:]


class Result(Exception):
    """Ends a test function."""

    def __init__(self, is_correct, expected, actual):
        self.is_correct, self.expected, self.actual = is_correct, expected, actual


def run_main(main_function):
    """Call `main_function`, which raises `Result`."""
    try:
        main_function()
    except Result as result:
        exit_with_summary(
            result.is_correct, f"expected: {result.expected}; actual: {result.actual}"
        )
    sys.exit("main_function returned without a result")


class MaskingCluster(cluster.Cluster):
    def find_agent_process_id(self):
        """Return the process ID of the agent that `shadowtee up` has started."""
        for task_directory in Path(f"/proc/{self.shadow_process.pid}/task").iterdir():
            for process_id in (task_directory / "children").read_text().split():
                if b"agent" in Path(f"/proc/{process_id}/cmdline").read_bytes().split(b"\0"):
                    return int(process_id)
        sys.exit("`shadowtee up` has no child process with the argument `agent`")

    def export_text(self, capture_count):
        """Return the output of `capture export`, once it has `capture_count` captures."""
        wait_until(
            lambda: len(self.run_command("capture", "export").splitlines()) >= capture_count,
            f"{capture_count} saved captures",
            60,
        )
        return self.run_command("capture", "export")


class Case(cluster.Case):
    cluster_class = MaskingCluster

    def run_test(self, test_function, starts_shadow=True):
        run_test = super().run_test
        run_main(lambda: run_test(test_function, starts_shadow))

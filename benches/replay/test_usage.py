"""Checks that CPU time is counted exactly once, however a process ends."""

import subprocess
import sys
import unittest

from .usage import UsageMonitor

WORK_SECONDS = 0.5
# It uses `WORK_SECONDS` of CPU time, prints a line, and exits at the end of its input.
WORK_SCRIPT = f"""
import sys, time
while time.process_time() < {WORK_SECONDS}: pass
print(flush=True)
sys.stdin.read()
"""
WORK_COMMAND = [sys.executable, "-I", "-S", "-c", WORK_SCRIPT]


def classify_process(command: str, _parent_kind: str) -> str:
    return "work" if command.startswith(sys.executable) else "parent"


def measure_work(prefix: list[str], *, is_sampled: bool) -> dict[str, float]:
    """Run the work below `prefix` and a shell, and return the CPU time after the work's exit."""
    monitor = UsageMonitor(classify_process)
    command = ["sh", "-c", '"$@"; echo; exec sleep 600', "sh", *prefix, *WORK_COMMAND]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdin and shell.stdout
        try:
            shell.stdout.readline()
            if is_sampled:
                monitor.take_sample()
            shell.stdin.close()
            shell.stdout.readline()
            return monitor.measure_cpu_seconds()
        finally:
            shell.kill()


class UsageTest(unittest.TestCase):
    def assert_counted_once(self, cpu_seconds: dict[str, float], kind: str) -> None:
        self.assertGreater(cpu_seconds[kind], 0.9 * WORK_SECONDS)
        self.assertLess(sum(cpu_seconds.values()), 1.8 * WORK_SECONDS)

    def test_sampled_process_counts_for_its_own_kind(self) -> None:
        self.assert_counted_once(measure_work([], is_sampled=True), "work")

    def test_process_between_samples_counts_for_its_parent(self) -> None:
        self.assert_counted_once(measure_work([], is_sampled=False), "parent")

    def test_process_that_ends_with_its_pid_namespace_counts(self) -> None:
        script = 'sleep 600 | "$@" & read line'
        prefix = ["unshare", "--map-root-user", "--pid", "--fork", "sh", "-c", script, "sh"]
        self.assert_counted_once(measure_work(prefix, is_sampled=True), "work")

"""Extends cluster.py for `user`: a change log, and checks that end the script."""

import collections
import subprocess

import cluster
from case_support import exit_with_summary


class HarnessError(Exception):
    """A failure of the harness itself."""


def exit_with_result(expected, actual):
    exit_with_summary(expected == actual, f"expected: {expected}; actual: {actual}")


class UserCluster(cluster.Cluster):
    server_arguments = cluster.LOGICAL_WAL_ARGUMENTS

    def run_gate(self):
        """Return the exit status of `report --check` for the newest run."""
        return subprocess.run(
            [self.binary, "report", "--check"], cwd=self.directory, capture_output=True, timeout=120
        ).returncode

    def execute_sql(self, statement):
        """Execute `statement` in production's database."""
        subprocess.run(
            ["psql", "-qv", "ON_ERROR_STOP=1", self.database_url],
            input=statement,
            text=True,
            check=True,
        )

    def check_regression(self, expected_outcome="mismatch"):
        """Exit with 0 if every request has `expected_outcome` on v2 and the gate fails. Every request
        must match on v1."""
        request_count = len(self.labels)
        if sum(counter["match"] for counter in self.replay_traffic("v1").values()) != request_count:
            raise HarnessError("the unchanged version does not match on every request")
        outcomes = sum(self.replay_traffic("v2").values(), collections.Counter())
        exit_with_result(
            {expected_outcome: request_count, "gate_exit_status": 1},
            {**outcomes, "gate_exit_status": self.run_gate()},
        )

    def check_own_version(self):
        """Exit with 0 if production's own version has no mismatch."""
        outcomes = self.replay_traffic("v1")
        if any(counter["no_verdict"] for counter in outcomes.values()):
            raise HarnessError("a request has no verdict")
        exit_with_result(
            dict.fromkeys(outcomes, 0),
            {label: counter["mismatch"] for label, counter in outcomes.items()},
        )


class Case(cluster.Case):
    cluster_class = UserCluster

    def run_test(self, test_function, starts_shadow=True):
        """`test_function` ends with `exit_with_result`."""
        super().run_test(test_function, starts_shadow)
        raise HarnessError("test_function returned without a result")

"""EMPTY-1: a host that has never seen a dropped table of `empty_tables` cannot make a snapshot.

Trigger:  production drops that table, and the snapshot host then loses its record of it, as a new host lacks one.
Expected: `snapshot create` succeeds.
Actual:   it fails, because the pattern matches no table.
Baseline: the host still has its record.
"""

import subprocess

from baseline_checks import check_variants, select_labels
from database_cluster import DatabaseCase

case = DatabaseCase(
    "",
    "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE audit_log (id int PRIMARY KEY)",
    settings={
        "database.snapshot.empty_tables": '["audit_log"]',
        "database.snapshot.method": '"copy"',
    },
)


def test_case(cluster):
    cluster.execute_in_production("DROP TABLE audit_log")
    exit_statuses = {}
    for label in select_labels("new_host"):
        if label == "new_host":
            [record_path] = cluster.directory.glob("data/snapshots/.empty_tables")
            record_path.unlink()
        exit_statuses[label] = subprocess.call(
            [cluster.binary, "snapshot", "create"], cwd=cluster.directory
        )
    check_variants(exit_statuses, 0)


case.run_test(test_case)

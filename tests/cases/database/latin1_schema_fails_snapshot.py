"""B10: bytes that are not UTF-8 in the text of an `SQL_ASCII` schema fail the snapshot.

Trigger:  a column's default is Latin-1 text.
Expected: `snapshot create` succeeds.
Actual:   it fails.
Baseline: the default is valid UTF-8.
"""

import subprocess

from baseline_checks import check_variants, select_variants
from database_cluster import DatabaseCase

LITERALS = select_variants(baseline=r"E'caf\303\251'", latin=r"E'caf\351'")
case = DatabaseCase(
    "",
    "CREATE TABLE notes (id int PRIMARY KEY, title text)",
    initdb_arguments=("-E", "SQL_ASCII", "--locale=C"),
)


def test_case(cluster):
    exit_statuses = {}
    for label, literal in LITERALS.items():
        cluster.execute_in_production(f"ALTER TABLE notes ALTER title SET DEFAULT {literal}")
        exit_statuses[label] = subprocess.call(
            [cluster.binary, "snapshot", "create"], cwd=cluster.directory
        )
    check_variants(exit_statuses, 0)


case.run_test(test_case)

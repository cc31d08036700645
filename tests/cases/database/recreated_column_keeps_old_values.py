"""DATABASE-19: a column that production drops and adds again keeps its old values in every
later generation.

Trigger:  production reverts its last migration and applies it again, or resets a column with
DROP COLUMN and ADD COLUMN,
          between two schema checks (5 minutes) and with no write to that table in between.
Expected: "schema change: the log ends ... the follower is loaded again", so later generations
have production's rows.
Actual:   the follower never diverges. Later generations have the dropped values.
Cause:    crates/snapshot/src/follower/mod.rs:307-316 compares pg_dump's text and the file
nodes. Neither changes; only the
          column's attnum does.
Control:  the column is reset with UPDATE.
"""

import sys

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase, execute_statement

RESET = (
    "UPDATE prices SET discount = 0"
    if IS_CONTROL
    else "ALTER TABLE prices DROP discount; ALTER TABLE prices ADD discount int DEFAULT 0"
)
QUERY = "SELECT sum(discount) FROM prices"
case = DatabaseCase(
    schema="""
CREATE TABLE prices (id int PRIMARY KEY, discount int DEFAULT 0);
INSERT INTO prices SELECT generate_series(1, 500), 5;
""",
    policy="""
[inbound."GET /health"]
[table.prices]
keep = ["id", "discount"]
""",
    settings={"database.snapshot.min_interval": '"2s"', "database.snapshot.interval": '"8s"'},
)


def test_case(cluster):
    if not cluster.has_change_log(cluster.list_generations()[-1]):
        sys.exit("production is not followed")
    cluster.execute_in_production(RESET)
    last_id = cluster.list_generations()[-1]["id"]
    wait_until(
        lambda: cluster.list_generations()[-1]["id"] >= last_id + 3,
        "three further generations",
        180,
    )
    [(expected,)] = cluster.execute_in_production(QUERY)
    [(actual,)] = execute_statement(cluster.open_generation(cluster.list_generations()[-1]), QUERY)
    return (
        actual == expected,
        f"expected: sum(discount) = {expected} in the third later generation; actual: {actual}",
    )


case.run_test(test_case)

"""DATABASE-7: rows that production reloads after a TRUNCATE are missing from every later
generation.

Trigger:  the usual fast reload in production: TRUNCATE, SET UNLOGGED, load the rows, SET
LOGGED. With --retype, the
          table is truncated and filled, and then rewritten by ALTER COLUMN ... TYPE ... USING
          with the same type.
Expected: "table rewrite: the log ends ... the follower is loaded again", so later generations
have production's rows.
Actual:   the follower never diverges, and the table is empty (or has the old values) in every
later generation.
Cause:    crates/snapshot/src/follower/mod.rs:316-324. A changed file node is accepted if the
table was truncated at any
          time since the last check, although a rewrite has changed the file node again after
          the truncation.
Control:  DELETE in place of TRUNCATE.
"""

import sys

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase, execute_statement

REMOVAL = "DELETE FROM" if IS_CONTROL else "TRUNCATE"
LOAD = "INSERT INTO prices SELECT generate_series(1, 1000), 7"
if "--retype" in sys.argv:
    RELOAD = (
        f"{REMOVAL} prices; {LOAD}; ALTER TABLE prices ALTER amount TYPE int USING amount * 100"
    )
else:
    RELOAD = (
        f"{REMOVAL} prices; ALTER TABLE prices SET UNLOGGED; {LOAD}; ALTER TABLE prices SET LOGGED"
    )
QUERY = "SELECT count(*), sum(amount) FROM prices"
case = DatabaseCase(
    schema="""
CREATE TABLE prices (id int PRIMARY KEY, amount int);
INSERT INTO prices SELECT generate_series(1, 500), 5;
""",
    policy="""
[inbound."GET /health"]
[table.prices]
keep = ["id", "amount"]
""",
    settings={"database.snapshot.min_interval": '"2s"', "database.snapshot.interval": '"8s"'},
)


def test_case(cluster):
    if not cluster.has_change_log(cluster.list_generations()[-1]):
        sys.exit("production is not followed")
    cluster.execute_in_production(RELOAD)
    last_id = cluster.list_generations()[-1]["id"]
    wait_until(
        lambda: cluster.list_generations()[-1]["id"] >= last_id + 3,
        "three further generations",
        180,
    )
    [expected] = cluster.execute_in_production(QUERY)
    [actual] = execute_statement(cluster.open_generation(cluster.list_generations()[-1]), QUERY)
    return (
        actual == expected,
        f"expected: (row count, sum) {expected} in the third later generation; actual: {actual}",
    )


case.run_test(test_case)

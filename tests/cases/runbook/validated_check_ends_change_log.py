"""RECHECK-7: the usual ways to add a `CHECK`, and the revocation of a table's last grant, still end the change log.

Trigger:  Production adds a column, backfills it and adds `CHECK (region IS NOT NULL)` in one transaction. With
          `--validate`, it adds a check as `NOT VALID` and validates it later. With `--revoke`, it revokes a grant.
Expected: The follower adds "a constraint" and "replaces" a table's grants (docs/database.md). Its log continues.
Actual:   It diverges, and production is read again.
Cause:    `format_added_checks` (crates/snapshot/src/follower/stream/migrate.rs) validates the check before the
          backfill is applied. `compare_entries` (follower/migration.rs) refuses the entry that has disappeared.
Control:  Production only adds the column.

It needs psycopg2.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

case = Case(
    schema="""
    CREATE ROLE analyst;
    CREATE TABLE accounts (id int PRIMARY KEY, bonus int DEFAULT 0);
    INSERT INTO accounts SELECT generate_series(7000, 7099);
    ALTER TABLE accounts ADD CONSTRAINT positive CHECK (bonus >= 0) NOT VALID;
    GRANT SELECT ON accounts TO analyst;
    """,
    policy="""table.accounts.keep = ["id", "bonus", "region"]""",
)


def get_trigger() -> str:
    if "--validate" in sys.argv:
        return "ALTER TABLE accounts VALIDATE CONSTRAINT positive"
    if "--revoke" in sys.argv:
        return "REVOKE SELECT ON accounts FROM analyst"
    return "ALTER TABLE accounts ADD CHECK (region IS NOT NULL)"


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    cluster.execute_sql(
        "BEGIN; ALTER TABLE accounts ADD region int; UPDATE accounts SET region = 1;"
        f"{'' if IS_CONTROL_RUN else get_trigger()}; COMMIT"
    )

    def has_reacted() -> bool:
        output = cluster.read_node_output("snapshot")
        return "has diverged" in output or "has repeated" in output

    wait_until(has_reacted, "the follower to reach the migration", 60)
    time.sleep(2)
    output = cluster.read_node_output("snapshot")
    print(output)
    return {"has_diverged": False}, {"has_diverged": "has diverged" in output}


case.run_test(check_change_log)

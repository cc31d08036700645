"""DATABASE-2: DB-19 ("no production statement starts to fail"), DB-7: the follower's schema
check aborts a production migration.

Trigger:  a migration in production alters `orders`, works for a while in the same transaction,
and then alters
          `customers`. The follower's periodic schema check (every 5 minutes, or `min_interval`)
          starts meanwhile. `min_interval` is shortened to 5 s, unless --default-interval is
          given.
Expected: the migration commits, as it does without a follower.
Actual:   production aborts the migration with "deadlock detected"; the other process is
shadowtee's pg_dump.
Cause:    crates/snapshot/src/follower/mod.rs:281-304 runs pg_dump (build/archive.rs:54-65)
against production for as long
          as the node follows. It locks every table in one transaction, and waits up to 60 s for
          `orders` while it holds `customers`. Its one deadlock check has passed by the time
          that the migration closes the cycle, so the migration is always the victim.
Control:  `method = "copy"`, which has no periodic check.
"""

import contextlib
import sys
import time

from database_cluster import IS_CONTROL, DatabaseCase

USES_DEFAULT = "--default-interval" in sys.argv
IDLE_SECONDS, BACKFILL_SECONDS = (280, 35) if USES_DEFAULT else (0, 12)
case = DatabaseCase(
    schema="""
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers);
""",
    policy="""
[inbound."GET /health"]
[table."*"]
keep = ["id", "customer_id"]
""",
    settings={
        "database.snapshot.min_interval": '"10m"' if USES_DEFAULT else '"5s"',
        **({"database.snapshot.method": '"copy"'} if IS_CONTROL else {}),
    },
)


def test_case(cluster):
    import psycopg2

    time.sleep(IDLE_SECONDS)
    with contextlib.closing(
        psycopg2.connect(cluster.database_url, application_name="migration")
    ) as connection:
        cursor = connection.cursor()
        try:
            cursor.execute("ALTER TABLE orders ADD COLUMN tip_cents int")
            time.sleep(BACKFILL_SECONDS)
            for row in cluster.execute_in_production(
                "SELECT application_name, query FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
            ):
                print(f"waiting for a lock: {row}")
            cursor.execute("ALTER TABLE customers ADD COLUMN default_tip_cents int")
            connection.commit()
            outcome = "committed"
        except psycopg2.errors.DeadlockDetected as error:
            print(error)
            outcome = "was aborted with 'deadlock detected'"
    return (
        outcome == "committed",
        f"expected: production's migration committed; actual: it {outcome}",
    )


case.run_test(test_case)

"""SQL-6: the cause of UPSERT-1. A branch has no speculative insertion tokens, so an upsert deadlocks with an update.

Trigger:  The candidate uses three connections in one request. A upserts a key. B inserts that key and commits
          after A's check for conflicts. C updates the row while A's speculative tuple is in the
          unique index. Two expression indexes that sleep for A's row make this order certain.
Expected: As on production's server, which the script checks: all three statements succeed, and the
          requests match.
Actual:   A or C fails with SQLSTATE 40P01, and the correct candidate gets a mismatch.
Cause:    `insert_speculative_tuple` (crates/branch/extension/writes.rs) discards `token`, and `is_entry_visible`
          (scans.rs) sets only `xmin` in a dirty snapshot. C's unique check therefore waits for A's whole
          transaction, where the heap waits only until A cancels its speculative tuple. A then retries
          and waits for C's row lock. In `concurrent_upserts_lose_no_update` the same order occurs by
          chance, because a branch has no HOT updates, so each update makes a unique check.
Control:  C starts after A has finished.
Needs:    psycopg2.
"""

import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Response
from database_cluster import DatabaseCase

REQUEST_COUNT = 3
UPSERT = (
    "INSERT INTO items VALUES (%s, 100) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 100"
)
# The delays are in the server, because the service's own timers are virtual.
INSERT = "SELECT pg_sleep(0.3); INSERT INTO items VALUES (%s, 1)"
UPDATE = (
    f"SELECT pg_sleep({1.6 if IS_CONTROL else 0.9}); "
    "UPDATE items SET amount = amount + 10 WHERE id = %s"
)
case = DatabaseCase(
    schema="""
CREATE FUNCTION delay_index(amount int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    IF amount = 100 THEN PERFORM pg_catalog.pg_sleep(0.6); END IF;
    RETURN amount;
END $$;
CREATE TABLE items (id int NOT NULL, amount int);
CREATE INDEX items_1 ON items (delay_index(amount));
CREATE UNIQUE INDEX items_2 ON items (id);
CREATE INDEX items_3 ON items (delay_index(amount));
ALTER TABLE items REPLICA IDENTITY USING INDEX items_2;
""",
    policy="""
shared.keep = ["header.x-request-id", "path.item_id", "body.errors"]
inbound."POST /items/{item_id}" = {}
table.items.keep = ["id", "amount"]
""",
    settings={"replay.candidate": '"v2"'},
)


def execute_concurrently(url, item_id):
    """Return the SQLSTATE of each statement that has failed."""
    import psycopg2

    with contextlib.ExitStack() as exit_stack:
        cursors = []
        # Connecting and loading the catalog must not delay the timed statements.
        for _ in range(3):
            connection = exit_stack.enter_context(contextlib.closing(psycopg2.connect(url)))
            connection.autocommit = True
            cursors.append(connection.cursor())
            cursors[-1].execute("SELECT delay_index(0), count(*) FROM items")
        with ThreadPoolExecutor(3) as pool:
            futures = [
                pool.submit(cursor.execute, statement, [item_id])
                for cursor, statement in zip(cursors, (UPSERT, INSERT, UPDATE), strict=False)
            ]
    return [future.exception().pgcode for future in futures if future.exception()]


@case.add_route("POST /items/{item_id}")
def add_item(request):
    item_id = int(request.path_parameters["item_id"])
    if not request.is_regressed:
        request.execute_sql("INSERT INTO items VALUES (%s, 111)", item_id)
        time.sleep(2)
        return {"errors": []}
    errors = execute_concurrently(os.environ["DATABASE_URL"], item_id)
    return Response({"errors": errors}, 500 if errors else 200)


def test_case(cluster):
    for item_id in range(7100, 7100 + REQUEST_COUNT):
        cluster.send_request("write", "POST", f"/items/{item_id}", {})
    outcomes = cluster.replay_traffic("v2")["write"]
    for item_id in range(7200, 7205):
        errors = execute_concurrently(cluster.database_url, item_id)
        rows = cluster.execute_in_production("SELECT amount FROM items WHERE id = %s", [item_id])
        if errors or rows != [(111,)]:
            sys.exit(f"the candidate's statements gave {errors} and {rows} in production")
    deadlock_count = sum("40P01" in str(verdict["differences"]) for verdict in cluster.verdicts)
    if outcomes["match"] < REQUEST_COUNT and deadlock_count == 0:
        sys.exit(f"the statements ran in another order: {dict(outcomes)} without SQLSTATE 40P01")
    return deadlock_count == 0, (
        f"expected: {REQUEST_COUNT} matches; actual: {dict(outcomes)}, {deadlock_count} with a deadlock"
    )


case.run_test(test_case)

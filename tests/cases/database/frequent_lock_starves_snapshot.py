"""REVIEW-36: no snapshot can be made of a database in which the service often locks one table.

Trigger:  production has 600 tables, and runs `LOCK TABLE invoice_numbers` for a millisecond, fifty
          times a second, to issue numbers without gaps.
Expected: `up` creates a generation, as it did before the fix of DATABASE-2.
Actual:   `up` fails with "cannot read production without blocking it". No setting helps: `pg_dump`
          also locks the tables of `empty_tables`.
Cause:    `LockMonitor` (crates/snapshot/src/source/lock_monitor.rs) ends `pg_dump` at the first
          conflict, and `pg_dump` needs all its locks for longer than the interval between two.
Control:  the service locks the table IN EXCLUSIVE MODE, which admits readers.
"""

import contextlib
import threading

from database_cluster import IS_CONTROL, DatabaseCase

TABLE_COUNT, LOCK_INTERVAL_SECONDS = 600, 0.02
LOCK_MODE = "EXCLUSIVE" if IS_CONTROL else "ACCESS EXCLUSIVE"
case = DatabaseCase(
    schema="CREATE TABLE invoice_numbers (id int PRIMARY KEY, total int);"
    "INSERT INTO invoice_numbers VALUES (1, 1);"
    + "".join(
        f"CREATE TABLE table_{index} (id serial PRIMARY KEY);" for index in range(TABLE_COUNT)
    ),
    policy='[inbound."GET /health"]\n[table."*"]\nkeep = ["id", "total"]\n',
)


def issue_numbers(cluster, stop_event):
    import psycopg2

    with contextlib.closing(psycopg2.connect(cluster.database_url)) as connection:
        while not stop_event.wait(LOCK_INTERVAL_SECONDS):
            connection.cursor().execute(
                f"LOCK TABLE invoice_numbers IN {LOCK_MODE} MODE; "
                "UPDATE invoice_numbers SET total = total + 1"
            )
            connection.commit()


def test_case(cluster):
    stop_event = threading.Event()
    thread = threading.Thread(target=issue_numbers, args=(cluster, stop_event))
    thread.start()
    try:
        error_output = cluster.start_shadow()
    finally:
        stop_event.set()
        thread.join()
    outcome = f"it failed: {error_output.strip()[-500:]}" if error_output else "it did"
    return not error_output, f"expected: `up` creates a generation; actual: {outcome}"


case.run_test(test_case, starts_shadow=False)

"""FOLLOW-2: a schema change that the follower cannot repeat makes it rebuild itself forever.

Trigger:  Production adds a partition, gives it an index that equals one of its parent, and inserts a row.
Expected: The follower adds the partition, or diverges and is loaded again (docs/database.md, "The follower"). Either
          way `status` becomes healthy, and the slot advances past the insert.
Actual:   The follower is deleted and rebuilt every 10 s, and fails at the same statement. The change log never
          advances, no generation is cut, and production retains its WAL up to `max_slot_wal_keep_size`.
Cause:    `ATTACH PARTITION` attaches the other of the two equal indexes, so `ALTER INDEX ... ATTACH PARTITION`
          fails with SQLSTATE 55000. `is_transient_state` (crates/database/src/error.rs) takes all of class 55 for a
          failure of the server, and nothing limits the rebuilds at one position.
Control:  The partition gets no index of its own.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster

RECOVERY_TIMEOUT_SECONDS = 75

case = Case(
    schema="""
    CREATE TABLE events (id int, day int, account_id int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE INDEX index_events_on_account_id ON events (account_id);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
    INSERT INTO events VALUES (1, 1, 7000);
    """,
    policy='table.events.keep = ["id", "day", "account_id"]',
)


def check_recovery(cluster: Cluster) -> tuple[object, object]:
    statements = "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2);"
    if not IS_CONTROL_RUN:
        statements += "CREATE INDEX events_2_account ON events_2 (account_id);"
    cluster.execute_sql(f"BEGIN; {statements} COMMIT")
    cluster.execute_sql("INSERT INTO events VALUES (2, 2, 7000)")
    position = cluster.execute_sql("SELECT pg_current_wal_lsn()").strip()
    query = f"SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{position}'"
    expected = {"has_slot_advanced": True, "status_exit_status": 0}
    actual, deadline = None, time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while actual != expected and time.monotonic() < deadline:
        time.sleep(2)
        actual = {
            "has_slot_advanced": cluster.execute_sql(query).strip() == "1",
            "status_exit_status": cluster.call_command("status").returncode,
        }
    print(cluster.read_node_output("snapshot"))
    return expected, actual


case.run_test(check_recovery)

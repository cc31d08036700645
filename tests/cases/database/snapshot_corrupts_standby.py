"""SOURCE-1: DB-1, B2: a snapshot from a standby makes committed rows vanish from that standby.

Trigger:  `database.source_url` is a hot standby, and a generation is copied from it. Two
          transactions are open on the primary meanwhile. One has made its first write after a
          `SAVEPOINT`, with `wal_level = logical`. With `replica`, it takes 64 savepoints.
Expected: After both commit, the standby has the primary's rows.
Actual:   The standby never shows the rows that either wrote, also after its promotion.
Cause:    `SourceView::open` (crates/snapshot/src/build/mod.rs) exports a snapshot that other
          sessions import. A standby keeps all running transaction IDs in `subxip`, which
          PostgreSQL does not export from a snapshot with `suboverflowed`. The importing session
          takes them for aborted, and sets HEAP_XMIN_INVALID or HEAP_XMAX_INVALID in shared buffers.
Control:  No savepoint. SAVEPOINT_COUNT, WAL_LEVEL and SKIPS_SNAPSHOT select other variants.
"""

import contextlib
import os

import psycopg2

from database_cluster import IS_CONTROL, DatabaseCase, execute_statement
from standby import READER_ROLE, Standby, set_source_port

SAVEPOINT_COUNT = 0 if IS_CONTROL else int(os.environ.get("SAVEPOINT_COUNT", "1"))
STATE_QUERY = """SELECT (SELECT count(*) FROM imports), (SELECT count(*) FROM orders),
                        (SELECT sum(balance) FROM accounts)"""
case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE imports (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 500);
""",
    policy='[inbound."GET /health"]\n[table."*"]\nkeep = ["id", "balance"]\n',
    settings={"database.snapshot.method": '"copy"'},
    server_parameters={"wal_level": os.environ.get("WAL_LEVEL", "logical")},
)


def test_case(cluster):
    standby = Standby(cluster)
    set_source_port(cluster, standby.port)
    cluster.start_shadow_or_exit()
    print(cluster.execute_in_production("SHOW server_version"))
    with (
        contextlib.closing(psycopg2.connect(cluster.database_url)) as import_job,
        contextlib.closing(psycopg2.connect(cluster.database_url)) as checkout,
    ):
        for row_id in range(SAVEPOINT_COUNT):
            import_job.cursor().execute(
                f"SAVEPOINT item; INSERT INTO imports VALUES ({row_id}); RELEASE item"
            )
        checkout.cursor().execute("INSERT INTO orders VALUES (1)")
        checkout.cursor().execute("UPDATE accounts SET balance = 470")
        cluster.execute_in_production("INSERT INTO orders VALUES (2)")
        standby.wait_for_replay()
        # An ordinary query reads the same rows without harm.
        standby.execute_statement(STATE_QUERY)
        if not os.environ.get("SKIPS_SNAPSHOT"):
            cluster.run_command("snapshot", "create")
        import_job.commit()
        checkout.commit()
    standby.wait_for_replay()
    [expected], [actual] = (
        execute_statement(url, STATE_QUERY) for url in (cluster.database_url, standby.url)
    )
    standby.execute_statement("SELECT pg_promote()")
    standby.restart_server()
    print(f"after a promotion and a restart: {standby.execute_statement(STATE_QUERY)}")
    return (
        actual == expected,
        f"expected: the standby has the primary's (imports, orders, balance) = {expected}; "
        f"actual: {actual}",
    )


case.run_test(test_case, starts_shadow=False)

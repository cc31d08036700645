"""SOURCE-1: DB-19, B2: the follower's schema check corrupts the catalog of production's standby.

Trigger:  The follower reads a standby (release 16 or newer). A
          migration that uses a savepoint is open on the primary during a periodic schema check.
Expected: After the commit, the standby has the new table.
Actual:   The standby's queries of the table fail from then on.
Cause:    As in snapshot_corrupts_standby.py. `DumpRelay::serve_queries` imports the snapshot.
Control:  The migration has no savepoint.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from database_cluster import IS_CONTROL, DatabaseCase
from standby import READER_ROLE, Standby, select_newest_release, set_source_port

select_newest_release()
case = DatabaseCase(
    schema=READER_ROLE + "CREATE TABLE orders (id int PRIMARY KEY);",
    policy='[inbound."GET /health"]\n[table."*"]\nkeep = ["id"]\n',
    settings={"database.snapshot.min_interval": '"3s"', "database.snapshot.method": '"follow"'},
)


def test_case(cluster):
    standby = Standby(cluster)
    set_source_port(cluster, standby.port)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_shadow_or_exit)
        while not start.done():
            cluster.execute_in_production("SELECT pg_log_standby_snapshot(), pg_sleep(0.2)")
        start.result()
        with contextlib.closing(psycopg2.connect(cluster.database_url)) as migration:
            migration.cursor().execute(
                ("" if IS_CONTROL else "SAVEPOINT step;")
                + "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 3';"
                + "CREATE TABLE tips (id int PRIMARY KEY)"
            )
            cluster.execute_in_production("INSERT INTO orders VALUES (1)")
            time.sleep(10)
            migration.commit()
        standby.wait_for_replay()
        query = "SELECT get_fee(), count(*) FROM tips"
        expected = cluster.execute_in_production(query)
        try:
            actual = standby.execute_statement(query)
        except psycopg2.Error as error:
            actual = error.diag.message_primary
    return actual == expected, f"expected: the standby answers {expected}; actual: {actual}"


case.run_test(test_case, starts_shadow=False)

"""STANDBY-1: DB-1: a plain VACUUM on the primary fails a snapshot from a busy standby.

Trigger:  A transaction is open on the primary. VACUUM truncates the empty tail of the table
          that the snapshot is copying, as autovacuum does.
Expected: `snapshot create` succeeds.
Cause:    The lock monitor terminated the sole session, and nothing repeated the snapshot.
Control:  No transaction is open, so the snapshot is exported and the read is retried.
"""

import contextlib
import subprocess

import psycopg2

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase
from standby import READER_ROLE, Standby, set_source_port

COPY_QUERY = "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY%orders%' AND state = 'active'"
case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE orders (id int PRIMARY KEY, note text) WITH (autovacuum_enabled = off);
CREATE TABLE payments (id int PRIMARY KEY);
""",
    policy='[inbound."GET /health"]\n[table.orders]\nkeep = ["id"]\ntokenize = ["note"]\n',
    settings={"database.snapshot.method": '"copy"'},
)


def test_case(cluster):
    standby = Standby(cluster)
    set_source_port(cluster, standby.port)
    cluster.start_shadow_or_exit()
    cluster.execute_in_production(
        "INSERT INTO orders SELECT id, concat_ws(' ', md5(id || 'a'), md5(id || 'b'), "
        "md5(id || 'c')) FROM generate_series(1, 300000) id"
    )
    cluster.execute_in_production("VACUUM orders")
    cluster.execute_in_production("DELETE FROM orders WHERE id > 270000")
    with contextlib.closing(psycopg2.connect(cluster.database_url)) as checkout:
        if not IS_CONTROL:
            checkout.cursor().execute("INSERT INTO payments VALUES (1)")
        cluster.execute_in_production("INSERT INTO payments VALUES (2)")
        standby.wait_for_replay()
        # Sends hot standby feedback, so that VACUUM can remove the deleted rows.
        standby.execute_statement("SELECT pg_reload_conf(), pg_sleep(1)")
        command = [cluster.binary, "snapshot", "create"]
        process = cluster.start_process(command, stderr=subprocess.PIPE)
        wait_until(lambda: standby.execute_statement(COPY_QUERY), "the snapshot's COPY", 60)
        checkout.commit()
    cluster.execute_in_production("VACUUM orders")
    print(process.communicate()[1][-400:])
    return process.returncode == 0, f"expected: exit status 0; actual: {process.returncode}"


case.run_test(test_case, starts_shadow=False)

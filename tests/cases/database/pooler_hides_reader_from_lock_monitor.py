"""CLIENT-1: DB-7: through a PgBouncer with `application_name_add_host = 1`, a snapshot does not
yield its locks, and blocks production's migration and the queries behind it.

Trigger:  `database.source_url` is a PgBouncer in session mode, which appends the client's address
          to `application_name`. A migration adds a column to `orders` while the snapshot copies it.
Expected: the migration waits about 50 ms (docs/database.md), and so does a query behind it.
Actual:   both wait until the `COPY` has ended, which takes seconds for each 128 MiB.
Cause:    crates/snapshot/src/source/lock_conflicts.sql finds the reader's sessions by
          `application_name = $1`. The server has `shadowtee-PID - HOST:PORT`, so the monitor finds
          no session, and reports nothing.
Control:  `application_name_add_host = 0`.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import allocate_ports, is_listening, wait_until
from database_cluster import IS_CONTROL, DatabaseCase, get_server_user

MAX_WAIT_SECONDS = 0.7
COPY_QUERY = "SELECT application_name FROM pg_stat_activity WHERE query LIKE 'COPY%orders%'"
case = DatabaseCase(
    schema="""
CREATE ROLE reader LOGIN REPLICATION BYPASSRLS IN ROLE pg_read_all_data;
CREATE TABLE orders (id int PRIMARY KEY, note text);
INSERT INTO orders SELECT id, concat_ws(' ', md5(id || 'a'), md5(id || 'b'), md5(id || 'c'))
FROM generate_series(1, 800000) id;
""",
    policy='[inbound."GET /health"]\n[table.orders]\nkeep = ["id"]\ntokenize = ["note"]\n',
    settings={"database.snapshot.method": '"copy"'},
)


def start_pooler(cluster):
    """Start PgBouncer, and make it `database.source_url`."""
    port = allocate_ports(["pooler"])["pooler"]
    (cluster.directory / "pooler-users").write_text('"reader" ""\n')
    (cluster.directory / "pooler.ini").write_text(f"""
[databases]
postgres = host=127.0.0.1 port={cluster.ports["database"]}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = trust
auth_file = pooler-users
pool_mode = session
application_name_add_host = {int(not IS_CONTROL)}
""")
    cluster.start_process(
        [shutil.which("pgbouncer", path="/usr/sbin:/usr/bin"), "pooler.ini"],
        user=get_server_user(),
        stderr=subprocess.DEVNULL,
    )
    wait_until(lambda: is_listening(port), "PgBouncer")
    path = cluster.directory / "shadowtee.toml"
    path.write_text(
        path.read_text().replace(
            f'source_url = "{cluster.database_url}"',
            f'source_url = "postgres://reader@127.0.0.1:{port}/postgres"',
        )
    )


def measure_statement(cluster, statement):
    start_time = time.monotonic()
    cluster.execute_in_production(statement)
    return time.monotonic() - start_time


def test_case(cluster):
    start_pooler(cluster)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_shadow)
        wait_until(lambda: cluster.execute_in_production(COPY_QUERY), "the snapshot's COPY", 120)
        print(f"application_name of the COPY: {cluster.execute_in_production(COPY_QUERY)}")
        migration = executor.submit(measure_statement, cluster, "ALTER TABLE orders ADD tip int")
        time.sleep(0.1)
        query_seconds = measure_statement(cluster, "SELECT id FROM orders WHERE id = 1")
        migration_seconds = migration.result()
        print(f"error output of `up`: {start.result()}")
    return (
        migration_seconds < MAX_WAIT_SECONDS,
        f"expected: the migration takes under {MAX_WAIT_SECONDS} s; actual: it took "
        f"{migration_seconds:.2f} s, and a query behind it {query_seconds:.2f} s",
    )


case.run_test(test_case, starts_shadow=False)

"""SOURCE-2: DB-7: on a standby, a snapshot does not yield its locks to a migration.

Trigger:  `database.source_url` is a standby. The primary adds a column to `orders` while the
          snapshot copies it. With PAUSES_READER=1, the reader is paused for PAUSE_SECONDS.
Expected: The reader's session ends within about 50 ms (docs/database.md).
Actual:   The standby's WAL replay waits for the `COPY`. So do its queries of the table, and every
          commit of the primary with `synchronous_commit = remote_apply`.
Cause:    crates/snapshot/src/source/lock_monitor.sql uses `pg_blocking_pids`, which is empty for
          the startup process.
Control:  The source is the primary.
"""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase, execute_statement
from standby import READER_ROLE, Standby, set_source_port

MAX_WAIT_SECONDS = 1
PAUSE_SECONDS = 60
COPY_QUERY = "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY%orders%' AND state = 'active'"
LOCK_QUERY = """SELECT backend_type, mode, pg_blocking_pids(pid)
                FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted"""
case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE orders (id int PRIMARY KEY, note text);
CREATE TABLE payments (id int PRIMARY KEY);
""",
    policy='[inbound."GET /health"]\n[table.orders]\nkeep = ["id"]\ntokenize = ["note"]\n',
    settings={"database.snapshot.method": '"copy"'},
)


def measure_statement(url, statement):
    start_time = time.monotonic()
    execute_statement(url, statement)
    return time.monotonic() - start_time


def test_case(cluster):
    standby = Standby(cluster)
    cluster.execute_in_production("ALTER SYSTEM SET synchronous_standby_names = walreceiver")
    cluster.execute_in_production("SELECT pg_reload_conf()")
    source_url = cluster.database_url if IS_CONTROL else standby.url
    set_source_port(cluster, cluster.ports["database"] if IS_CONTROL else standby.port)
    cluster.start_shadow_or_exit()
    cluster.execute_in_production(
        "INSERT INTO orders SELECT id, concat_ws(' ', md5(id || 'a'), md5(id || 'b'), "
        "md5(id || 'c')) FROM generate_series(1, 800000) id"
    )
    standby.wait_for_replay()
    command = [cluster.binary, "snapshot", "create"]
    process = cluster.start_process(command, stderr=subprocess.DEVNULL)
    wait_until(lambda: execute_statement(source_url, COPY_QUERY), "the snapshot's COPY", 120)
    if os.environ.get("PAUSES_READER"):
        process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_SECONDS, process.send_signal, [signal.SIGCONT]).start()
    cluster.execute_in_production("ALTER TABLE orders ADD tip int")
    time.sleep(0.2)
    print(f"lock requests on the standby: {standby.execute_statement(LOCK_QUERY)}")
    with ThreadPoolExecutor() as executor:
        query_seconds, commit_seconds = executor.map(
            measure_statement,
            [standby.url, cluster.database_url],
            [
                "SELECT id FROM orders WHERE id = 1",
                "SET synchronous_commit = remote_apply; INSERT INTO payments VALUES (1)",
            ],
        )
    process.send_signal(signal.SIGCONT)
    return (
        max(query_seconds, commit_seconds) < MAX_WAIT_SECONDS,
        f"expected: waits under {MAX_WAIT_SECONDS} s; actual: a query on the standby took "
        f"{query_seconds:.2f} s, and a remote_apply commit to another table {commit_seconds:.2f} s",
    )


case.run_test(test_case, starts_shadow=False)

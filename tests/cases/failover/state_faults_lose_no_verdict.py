"""Faults of the snapshot nodes and ordinary changes of production cost no verdict.

Trigger:  Requests of many sessions read and write the same rows in two databases. Meanwhile the active
          snapshot node is killed and erased, its successor is paused, and production adds and drops
          partitions, and adds a table, an index and a column.
Expected: Every request of the correct route matches, every one of the regressed route mismatches, and
          nothing is dropped.
Control:  No fault and no change of the schema.
"""

import contextlib
import itertools
import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, allocate_ports, wait_until

REQUEST_INTERVAL_SECONDS = 0.4
STANDBY_MESSAGE = "standing by with a copy"
TAKEOVER_MESSAGE = "continuing the change log"
SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, quantity int);
INSERT INTO stock VALUES (1, 90000);
CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (10);
INSERT INTO events VALUES (1), (2);
CREATE DATABASE billing;
\\c billing
CREATE TABLE balances (id int PRIMARY KEY, cents int);
INSERT INTO balances VALUES (1, 0);
"""
POLICY = """
shared.keep = ["response.quantity", "response.cents", "response.event_count"]
inbound."POST /orders" = {}
inbound."GET /balance" = {}
table."*".keep = ["id", "quantity", "cents"]
"""
SCHEMA_CHANGES = (
    "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (10) TO (20);"
    "INSERT INTO events VALUES (11), (12), (13)",
    "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)",
    "CREATE INDEX ON stock (quantity); ALTER TABLE stock ADD supplier text DEFAULT 'Quixote'",
    "DROP TABLE events_0",
)

case = Case(schema=SCHEMA, policy=POLICY, has_remote_workers=True)


def execute_in_billing(statement: str) -> int:
    url = os.environ["DATABASE_URL"]
    with contextlib.closing(psycopg2.connect(url, dbname="billing")) as connection, connection:
        cursor = connection.cursor()
        cursor.execute(statement)
        return int(cursor.fetchall()[0][0])


@case.add_route("POST /orders")
def create_order(request: Request) -> dict[str, object]:
    [row] = request.execute_sql("UPDATE stock SET quantity = quantity - 1 RETURNING quantity")
    [events] = request.execute_sql("SELECT count(*) FROM events")
    cents = execute_in_billing("UPDATE balances SET cents = cents + 7 RETURNING cents")
    return {"quantity": row["quantity"], "cents": cents, "event_count": events["count"]}


@case.add_route("GET /balance")
def get_balance(request: Request) -> dict[str, object]:
    """The regression needs another session's order."""
    cents = execute_in_billing("SELECT cents FROM balances")
    return {"cents": 0 if request.is_regressed else cents}


def add_billing(cluster: Cluster) -> None:
    address = f"127.0.0.1:{cluster.ports['database']}"
    url = f"postgres://postgres@{address}/billing"
    case.settings["database.postgresql.billing.source_url"] = json.dumps(url)
    case.settings["database.postgresql.billing.addresses"] = json.dumps([address])


def start_standby(cluster: Cluster, name: str) -> None:
    """Start a snapshot node with a data directory of its own, and wait until it has a replica."""
    configuration = (cluster.directory / "shadowtee.toml").read_text()
    configuration = configuration.replace('directory = "data"', f'directory = "data/{name}"')
    configuration += f'database.snapshot.listen = "127.0.0.1:{allocate_ports([name])[name]}"\n'
    (cluster.directory / f"{name}.toml").write_text(configuration)
    command = [cluster.binary, "snapshot", "serve", "--config", f"{name}.toml"]
    with (cluster.directory / f"snapshot-{name}.log").open("ab") as log_file:
        cluster.nodes["snapshot", name] = cluster.start_process(command, stderr=log_file)
    wait_for_message(cluster, name, STANDBY_MESSAGE)


def wait_for_message(cluster: Cluster, name: str, message: str) -> None:
    wait_until(lambda: message in cluster.read_node_output("snapshot", name), f"{name}: {message}")


def measure_takeover(cluster: Cluster, name: str) -> None:
    """Print the time until the node `name` has confirmed a commit that follows this call."""
    started_at = time.monotonic()
    wait_for_message(cluster, name, TAKEOVER_MESSAGE)
    position = cluster.execute_sql("SELECT pg_current_wal_flush_lsn()").strip()
    query = f"SELECT bool_and(confirmed_flush_lsn >= '{position}') FROM pg_replication_slots"
    wait_until(lambda: cluster.execute_sql(query).strip() == "t", "the confirmation")
    print(f"{name} has taken over after {time.monotonic() - started_at:.1f} s")


def inject_faults(cluster: Cluster) -> None:
    start_standby(cluster, "second")
    for statement in SCHEMA_CHANGES:
        cluster.execute_sql(statement)
        time.sleep(3)
    cluster.stop_node("snapshot")
    (cluster.directory / "data/snapshots").rename(cluster.directory / "lost")
    measure_takeover(cluster, "second")
    shutil.rmtree(cluster.directory / "lost", ignore_errors=True)
    start_standby(cluster, "third")
    cluster.nodes["snapshot", "second"].send_signal(signal.SIGSTOP)
    measure_takeover(cluster, "third")
    cluster.nodes["snapshot", "second"].send_signal(signal.SIGCONT)
    wait_for_message(cluster, "second", "has taken over")


def send_requests(cluster: Cluster, stop: threading.Event) -> int:
    """Return the number of requests to each route."""
    for count in itertools.count(1):
        cluster.send_request("correct", "POST", "/orders")
        cluster.send_request("regressed", "GET", "/balance")
        if stop.wait(REQUEST_INTERVAL_SECONDS):
            return count
    raise AssertionError("the count does not end")


def test_case(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        load = executor.submit(send_requests, cluster, stop)
        try:
            if not IS_CONTROL_RUN:
                inject_faults(cluster)
            time.sleep(5)
        finally:
            stop.set()
    outcomes = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    dropped = json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]["dropped"]
    expected = {"correct": {"match": load.result()}, "regressed": {"mismatch": load.result()}}
    return (expected, {}), (outcomes, dropped)


case.run_test(test_case, add_billing)

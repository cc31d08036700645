"""Loses the disks of a log node, the snapshot node and a worker while another writer changes rows."""

import json
import shutil
import time
from datetime import UTC, datetime

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ROUND_COUNT = 30
ACCOUNT_IDS = range(7100, 7100 + ROUND_COUNT)
# Each update of `filler` logs about 400 kB, so the change log spans several blocks.
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, closed_at timestamptz);
INSERT INTO accounts SELECT generate_series(7000, 7999);
CREATE TABLE filler (id int PRIMARY KEY, version int, content text);
INSERT INTO filler SELECT id, 0, repeat(md5(id::text), 12) FROM generate_series(1, 500) AS id;
"""
POLICY = """
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.balance"]
[inbound."GET /accounts/{account_id}/limits"]
keep = ["path.account_id", "response.limit"]
[table.accounts]
keep = ["id", "balance", "closed_at"]
[table.filler]
keep = ["id", "version", "content"]
"""


def read_account(request: Request) -> dict[str, object]:
    statement = "SELECT balance, closed_at FROM accounts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["account_id"])[0])


def get_balance(request: Request) -> dict[str, object]:
    return {"balance": read_account(request)["balance"]}


def get_limit(request: Request) -> dict[str, object]:
    return {"limit": 0 if read_account(request)["closed_at"] and not request.is_regressed else 50}


def create_case(settings: dict[str, str]) -> Case:
    case = Case(schema=SCHEMA, policy=POLICY, settings=settings, has_remote_workers=True)
    case.add_route("GET /accounts/{account_id}")(get_balance)
    case.add_route("GET /accounts/{account_id}/limits")(get_limit)
    return case


def format_current_time() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def replace_log_disk(cluster: Cluster, name: str) -> None:
    cluster.stop_node("log", name)
    shutil.rmtree(cluster.directory / "data/log" / name)
    cluster.start_node("log", name)


def wait_for_confirmation(cluster: Cluster) -> None:
    """Wait until production's slot has released a transaction that commits after this call."""
    cluster.execute_sql("UPDATE accounts SET balance = balance + 1 WHERE id = 7000")
    position = cluster.execute_sql("SELECT pg_current_wal_flush_lsn()").strip()
    query = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{position}'"
    wait_until(lambda: cluster.execute_sql(query), f"the confirmation of {position}")


def check_states_after_losses(cluster: Cluster) -> tuple[object, object]:
    start_time = format_current_time()
    for account_id in ACCOUNT_IDS:
        if account_id == ACCOUNT_IDS[ROUND_COUNT // 2] and not IS_CONTROL_RUN:
            replace_log_disk(cluster, "log-2")
        cluster.execute_sql(
            f"UPDATE accounts SET closed_at = now(), balance = id % 90 + 1 WHERE id = {account_id};"
            "UPDATE filler SET version = version + 1; SELECT pg_sleep(0.3)"
        )
        cluster.send_request("correct", "GET", f"/accounts/{account_id}")
        cluster.send_request("regressed", "GET", f"/accounts/{account_id}/limits")
    time.sleep(1)
    end_time = format_current_time()
    # A verdict needs the change log through `call_window` after its request.
    time.sleep(2)
    wait_until(
        lambda: cluster.call_command("ready", "log", "--name", "log-2").returncode == 0, "log-2"
    )
    wait_for_confirmation(cluster)
    if not IS_CONTROL_RUN:
        for node in (("snapshot", None), ("worker", "worker-1"), ("log", "log-3")):
            cluster.stop_node(*node)
        for name in ("snapshots", "worker-1", "log/log-3"):
            # The sandboxes of a killed node can still write for a moment.
            (cluster.directory / "data" / name).rename(cluster.directory / f"lost-{name[-5:]}")
        cluster.start_node("worker", "worker-1")
    cluster.run_command("run", "start", "--from", start_time, "--to", end_time)
    deadline = time.monotonic() + 240
    while len(cluster.list_verdicts()) < 2 * ROUND_COUNT and time.monotonic() < deadline:
        time.sleep(0.5)
    outcomes = {label: dict(counts) for label, counts in cluster.count_outcomes().items()}
    dropped = json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]["dropped"]
    expected = {"correct": {"match": ROUND_COUNT}, "regressed": {"mismatch": ROUND_COUNT}}
    return (expected, {}), (outcomes, dropped)

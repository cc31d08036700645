"""OPERATOR-11: a restart of the standby that is the source ends the change log, in the documented configuration.

Trigger:  The source is a standby with `hot_standby_feedback`, which is all that docs/database.md asks for.
          While it restarts, the primary analyzes and vacuums, as autovacuum does, and another writer closes
          accounts. v2 wrongly gives a closed account a bonus.
Expected: The log continues across a restart (DB-12), or `doctor` names the missing precondition (DB-10) and
          the gate fails.
Actual:   `doctor` says nothing about the standby. PostgreSQL invalidates the slot, the log ends, production
          is read again, and each request matches. The gate passes.
Cause:    Feedback protects the slot's catalog rows only while the standby is connected, unless it streams
          from a physical slot. preconditions.sql (crates/snapshot/src/follower) checks neither
          `primary_slot_name` nor `hot_standby_feedback`.
Control:  The standby streams from a physical slot.

It needs psycopg2 and the PostgreSQL of .tools.
"""

import json
import signal
import threading
import time

from cluster import Request
from database_cluster import IS_CONTROL, DatabaseCase, DatabaseCluster
from standby import READER_ROLE, Standby, select_newest_release, set_source_port

ACCOUNT_IDS = range(7100, 7112)


def set_primary_url(cluster: DatabaseCluster) -> None:
    cluster.case.settings["database.primary_url"] = json.dumps(cluster.database_url)


select_newest_release()
case = DatabaseCase(
    schema=READER_ROLE
    + """
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    ANALYZE accounts;
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
    settings={"database.snapshot.method": '"follow"', "replay.candidate": '"v2"'},
    configure=set_primary_url,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def log_snapshots(cluster: DatabaseCluster, is_started: threading.Event) -> None:
    """A standby creates a slot only once its primary has logged its running transactions."""
    while not is_started.wait(0.5):
        cluster.execute_in_production("SELECT pg_log_standby_snapshot()")


def check_restart(cluster: DatabaseCluster) -> tuple[bool, str]:
    source = Standby(cluster)
    if IS_CONTROL:
        cluster.execute_in_production("SELECT pg_create_physical_replication_slot('source', true)")
        source.execute_statement("ALTER SYSTEM SET primary_slot_name = 'source'")
        source.restart_server()
    set_source_port(cluster, source.port)
    is_started = threading.Event()
    threading.Thread(target=log_snapshots, args=(cluster, is_started), daemon=True).start()
    cluster.start_shadow_or_exit()
    is_started.set()
    doctor_output = cluster.run_command("doctor")
    print(doctor_output)
    # The default `wal_receiver_status_interval`, after which the primary has the slot's feedback.
    time.sleep(11)
    source.process.send_signal(signal.SIGINT)
    source.process.wait()
    cluster.execute_in_production("ANALYZE accounts")
    cluster.execute_in_production("VACUUM")
    for account_id in ACCOUNT_IDS:
        statement = "UPDATE accounts SET closed_at = now() WHERE id = %s"
        cluster.execute_in_production(statement, (account_id,))
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    source.process = cluster.start_server(*source.server_arguments)
    outcomes = dict(cluster.replay_traffic("v2")["closed"])
    print(cluster.read_shadow_log())
    is_gated = "lacked production's state" in cluster.check_gate()[1]
    is_reported = "primary_slot_name" in doctor_output
    summary = f"expected: no match, or a warning; actual: {outcomes}, {is_reported=}, {is_gated=}"
    return (is_reported and is_gated) or outcomes == {"mismatch": len(ACCOUNT_IDS)}, summary


case.run_test(check_restart, starts_shadow=False)

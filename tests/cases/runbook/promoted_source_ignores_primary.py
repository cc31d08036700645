"""OPERATOR-13: a source that is promoted while its primary keeps serving is followed as production.

Trigger:  The source is a standby, and `primary_url` names the primary. The standby is promoted to a
          standalone server, as by an aborted failover. Production stays on the primary. The operator cuts a
          generation. Another writer closes accounts, and v2 wrongly gives a closed account a bonus.
Expected: With `primary_url`, the log is complete only "through each time at which the primary had a position
          that the follower has reached" (docs/database.md). No generation is cut, `status` has a problem, and the gate fails.
Actual:   The log and each new generation count as current and lack every later write, without a time limit.
          Each request matches, `status` and `doctor` are healthy, and the gate passes.
Cause:    `Sampler::start` (crates/snapshot/src/follower/sampler.rs) and `wait_for_replay`
          (crates/snapshot/src/source/standby.rs) ignore `primary_url` once the source is not in recovery,
          although it names another running primary.
Control:  The standby is not promoted.

It needs psycopg2 and the PostgreSQL of .tools.
"""

import json
import subprocess
import threading
import time

from cluster import Request
from database_cluster import IS_CONTROL, DatabaseCase, DatabaseCluster
from standby import READER_ROLE, Standby, select_newest_release, set_source_port

ACCOUNT_IDS = range(7100, 7112)
# `status` reports a stream that has failed for 30 s.
STALL_SECONDS = 36


def set_primary_url(cluster: DatabaseCluster) -> None:
    cluster.case.settings["database.primary_url"] = json.dumps(cluster.database_url)


select_newest_release()
case = DatabaseCase(
    schema=READER_ROLE
    + """
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
    settings={
        "database.snapshot.method": '"follow"',
        "replay.candidate": '"v2"',
        "replay.max_lag": '"20s"',
    },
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


def check_promotion(cluster: DatabaseCluster) -> tuple[bool, str]:
    source = Standby(cluster)
    set_source_port(cluster, source.port)
    is_started = threading.Event()
    threading.Thread(target=log_snapshots, args=(cluster, is_started), daemon=True).start()
    cluster.start_shadow_or_exit()
    is_started.set()
    if not IS_CONTROL:
        source.execute_statement("SELECT pg_promote()")
    promoted_at = time.monotonic()
    time.sleep(5)
    has_cut = (
        subprocess.run([cluster.binary, "snapshot", "create"], cwd=cluster.directory).returncode
        == 0
    )
    for account_id in ACCOUNT_IDS:
        statement = "UPDATE accounts SET closed_at = now() WHERE id = %s"
        cluster.execute_in_production(statement, (account_id,))
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = dict(cluster.replay_traffic("v2")["closed"])
    print(cluster.read_shadow_log())
    if IS_CONTROL:
        return has_cut and outcomes == {"mismatch": len(ACCOUNT_IDS)}, str(outcomes)
    time.sleep(max(0, promoted_at + STALL_SECONDS - time.monotonic()))
    texts = [cluster.run_process(command).stdout for command in ("status", "doctor")]
    is_reported = all("names another running primary" in text for text in texts)
    is_gated = "lacked production's state" in cluster.check_gate()[1]
    summary = (
        f"expected: a problem and a failed gate; actual: {has_cut=}, {is_reported=}, {is_gated=}"
    )
    return not has_cut and is_reported and is_gated, summary


case.run_test(check_promotion, starts_shadow=False)

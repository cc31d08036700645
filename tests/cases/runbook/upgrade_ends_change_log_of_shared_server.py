"""RUNBOOK-15: the upgrade from aca739b5 silently ends the change log if a named database shares the server.

Trigger:  Release aca739b5 follows `[database]`, and copies `[database.postgresql.billing]` of the same server.
          The operator follows the changelog's steps, and waits until `status` has no problem before
          `apply --enable`. Another writer then closes accounts, and v2 wrongly gives a closed account a bonus.
Expected: "Stored data opens unchanged" (CHANGELOG.md), or `status` reports the ended change log at step 5
          (docs/database.md, "The follower"). No request matches.
Actual:   The new node discards the follower and ends its log, and `status` has no problem. The reload of all
          tables begins only at `apply --enable`, and the requests match until it ends.
Cause:    `State::read_file` (crates/snapshot/src/follower/state.rs) refuses a follower with another set of
          databases. While capturing is disabled, `Scheduler::run_step` (crates/shadowtee/src/commands/
          snapshot/scheduler.rs) neither reloads nor reports that.
Control:  No named database is configured.

It needs psycopg2, and release aca739b5 in SHADOWTEE_ACA739B5.
"""

import json
import os
import signal
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(1, 1000000);
    CREATE DATABASE billing;
    \\connect billing
    CREATE TABLE invoices (id int PRIMARY KEY);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table."*".keep = ["id", "closed_at"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def use_previous_release(cluster: Cluster) -> None:
    cluster.current_binary, cluster.binary = cluster.binary, Path(os.environ["SHADOWTEE_ACA739B5"])
    if not IS_CONTROL_RUN:
        billing_url = cluster.database_url.rpartition("/")[0] + "/billing"
        addresses = [f"127.0.0.1:{cluster.ports['database']}"]
        case.settings["database.postgresql.billing.source_url"] = json.dumps(billing_url)
        case.settings["database.postgresql.billing.addresses"] = json.dumps(addresses)


def check_upgrade(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    cluster.run_command("apply", "--disable")
    cluster.binary = cluster.current_binary
    for role, name in [it for it in cluster.nodes if it[0] not in ("gateway", "recorder")]:
        cluster.stop_node(role, name, signal.SIGTERM)
        cluster.start_node(role, name)
    time.sleep(20)
    wait_until(lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 120, 1)
    cluster.run_command("apply", "--enable")
    time.sleep(1.5)
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.05)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    return {"match_count": 0}, {"match_count": outcomes["closed"]["match"]}


case.run_test(check_upgrade, use_previous_release)

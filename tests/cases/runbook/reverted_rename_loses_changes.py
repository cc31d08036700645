"""OPERATOR-3: the changes of a table that was renamed and renamed back are lost, in every later generation too.

Trigger:  While the snapshot node is stopped, production renames `accounts`, closes accounts, and rolls the
          migration back. With `--transaction`, the node keeps running, and one transaction does all three.
          The operator then cuts a generation. v2 wrongly gives a closed account a bonus.
Expected: The follower applies the changes or diverges, as for any rename (docs/database.md). Each request is
          a mismatch.
Actual:   The follower skips the changes and continues. Each request matches, `status` is healthy and the
          gate passes. The rows stay wrong until something else causes a reload.
Cause:    `DatabaseStream::migrate_schema` (crates/snapshot/src/follower/stream/migrate.rs) takes any unknown
          name for that of a dropped table if the layout is unchanged, and calls `ignore_relation`.
Control:  The table is not renamed.

It needs psycopg2.
"""

import signal
import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)
IS_ONE_TRANSACTION = "--transaction" in sys.argv
UPDATE_STATEMENT = "UPDATE {} SET closed_at = now() WHERE id BETWEEN 7100 AND 7111;"
MIGRATION = f"""
ALTER TABLE accounts RENAME TO customers;
{UPDATE_STATEMENT.format("customers")}
ALTER TABLE customers RENAME TO accounts;
"""

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    script = UPDATE_STATEMENT.format("accounts") if IS_CONTROL_RUN else MIGRATION
    if IS_ONE_TRANSACTION:
        cluster.execute_sql(f"BEGIN; {script} COMMIT;")
    else:
        cluster.stop_node("snapshot", number=signal.SIGTERM)
        cluster.execute_sql(script)
        cluster.start_node("snapshot")
        query = "SELECT 1 FROM pg_replication_slots WHERE active"
        wait_until(lambda: cluster.execute_sql(query), "the follower's connection")
    time.sleep(3)
    cluster.run_command("snapshot", "create")
    cluster.start_run()
    for account_id in ACCOUNT_IDS:
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    print(f"the gate exits with {cluster.check_gate()}")
    return {"mismatch": len(ACCOUNT_IDS)}, dict(outcomes["closed"])


case.run_test(check_change_log)

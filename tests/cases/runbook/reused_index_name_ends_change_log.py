"""RETEST-23: a migration that drops a table and gives its primary key's name to a new table ends the change log.

Trigger:  One migration in production drops `archive`, and creates `archive_v2` with the primary key `archive_pkey`.
          With `--view`, it replaces the table with a view of the same name. Another writer then closes accounts, and v2
          wrongly gives a closed account a bonus.
Expected: The follower drops "a table" and adds "a table, an index", and its log continues (docs/database.md). Each
          request is a mismatch.
Actual:   It diverges with `relation "archive_pkey" already exists`, production is read again, and the requests
          until then match.
Cause:    `defer_steps` (snapshot/src/follower/deferral.rs) retains the dropped table, while the new relation is added at
          once. `Migration` fails before `resolve_conflict` can abandon the deferred drop.
Control:  The new index has another name.

It needs psycopg2.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request

ACCOUNT_IDS = range(7100, 7112)
INDEX_NAME = "archive_v2_pkey" if IS_CONTROL_RUN else "archive_pkey"
MIGRATION = f"""BEGIN; DROP TABLE archive;
    CREATE TABLE archive_v2 (id int CONSTRAINT {INDEX_NAME} PRIMARY KEY, size int); COMMIT"""
if "--view" in sys.argv:
    MIGRATION = """BEGIN; CREATE TABLE archive_v2 (id int PRIMARY KEY, size int); DROP TABLE archive;
        CREATE VIEW archive AS SELECT * FROM archive_v2; COMMIT"""

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    CREATE TABLE archive (id int PRIMARY KEY, size int);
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
    cluster.start_run()
    cluster.execute_sql(MIGRATION)
    cluster.execute_sql("INSERT INTO archive_v2 VALUES (1, 1)")
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    output = cluster.read_node_output("snapshot")
    print(output)
    return ({"mismatch": len(ACCOUNT_IDS)}, {"has_diverged": False}), (
        dict(outcomes["closed"]),
        {"has_diverged": "has diverged" in output},
    )


case.run_test(check_change_log)

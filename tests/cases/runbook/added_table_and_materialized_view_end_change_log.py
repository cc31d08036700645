"""ONBOARD-12: a migration that adds both a table and a materialized view ends the change log.

Trigger:  One migration in production creates a table and a populated materialized view. Another writer then closes
          accounts, and v2 wrongly gives a closed account a bonus.
Expected: The follower adds "a table" and "a view", and its log continues (docs/database.md, "Changes of the
          schema"), as it does for either alone. Each request is a mismatch.
Actual:   It diverges with "a new table may have been renamed from public.account_totals", production is read again,
          and the requests until then match.
Cause:    `ignore_relation` (crates/snapshot/src/follower/migration.rs) refuses any relation outside the followed
          tables while `creator_ids` is not empty, although production's catalog has that name as a view.
Control:  The migration creates only the view.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request

ACCOUNT_IDS = range(7100, 7112)
VIEW_STATEMENT = "CREATE MATERIALIZED VIEW account_totals AS SELECT count(*) FROM accounts;"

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
    cluster.start_run()
    table_statement = "" if IS_CONTROL_RUN else "CREATE TABLE notes (id int PRIMARY KEY);"
    cluster.execute_sql(f"BEGIN; {table_statement} {VIEW_STATEMENT} COMMIT")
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

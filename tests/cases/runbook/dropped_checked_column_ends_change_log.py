"""ONBOARD-4: dropping a column that has a check or a unique constraint ends the change log.

Trigger:  Production drops `retry_count int CHECK (retry_count >= 0)`, which is Django's `PositiveIntegerField`. With
          `--unique`, it drops a column with a unique constraint. Another writer then closes accounts, and v2 wrongly
          gives a closed account a bonus.
Expected: The follower drops "a column", and its log continues (docs/database.md, "Changes of the schema"). Each
          request is a mismatch.
Actual:   It diverges, production is read again, and the requests until then match.
Cause:    `compare_entries` (crates/snapshot/src/follower/migration.rs) exempts only the dependents of dropped tables.
          The constraint that PostgreSQL drops with the column is "altered or removed".
Control:  The column has no constraint.

It needs psycopg2.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request

ACCOUNT_IDS = range(7100, 7112)
CONSTRAINT = "UNIQUE" if "--unique" in sys.argv else "CHECK (retry_count >= 0)"

case = Case(
    schema=f"""
    CREATE TABLE accounts (
        id int PRIMARY KEY, closed_at timestamptz, retry_count int {"" if IS_CONTROL_RUN else CONSTRAINT}
    );
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at", "retry_count"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    cluster.execute_sql("ALTER TABLE accounts DROP retry_count")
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

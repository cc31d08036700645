"""FOLLOW-3: after a column was added and dropped, the table's next new column ends the change log, however late.

Trigger:  Production adds a column and drops it at once. The follower passes both, and a generation is cut. Production
          then adds a nullable column of another name. Another writer closes accounts, and v2 wrongly gives a closed
          account a bonus.
Expected: The follower adds the column and its log continues, since the stream has no value of the dropped one.
          Each request is a mismatch.
Actual:   The follower diverges with "the column is altered or replaced", and the requests match.
Cause:    `TableDigest::attribute_count` advances only by the columns that `Migration::compare_tables`
          (crates/snapshot/src/follower/migration.rs) sees added. A schema check or a cut whose catalog the stream
          has passed does not advance it.
Control:  The first column is not added.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request

ACCOUNT_IDS = range(7100, 7112)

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
    if not IS_CONTROL_RUN:
        cluster.execute_sql("ALTER TABLE accounts ADD trial int; ALTER TABLE accounts DROP trial")
    cluster.execute_sql("UPDATE accounts SET closed_at = now() WHERE id = 7000")
    cluster.run_command("snapshot", "create")
    cluster.start_run()
    cluster.execute_sql("ALTER TABLE accounts ADD note text")
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    print(f"the gate exits with {cluster.check_gate()}")
    has_diverged = "has diverged" in cluster.read_node_output("snapshot")
    return ({"mismatch": len(ACCOUNT_IDS)}, False), (dict(outcomes["closed"]), has_diverged)


case.run_test(check_change_log)

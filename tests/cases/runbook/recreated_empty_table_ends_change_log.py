"""FOLLOW-1: recreating a table of `empty_tables` ends the change log.

Trigger:  A batch job drops its unlogged staging table and creates it again with the same definition, on each run.
          The table is in `empty_tables`. Another writer then closes accounts, and v2 wrongly gives a closed account
          a bonus.
Expected: The change log "does not cover `empty_tables`" (docs/database.md), and the schema is unchanged, so the log
          continues. Each request is a mismatch, and no generation is cut.
Actual:   Each run of the job ends the log. After the second, production's states are lost for `min_interval`.
Cause:    `VersionChecker::create` (crates/snapshot/src/follower/table_versions.rs) gives `REPLACEMENT_QUERY` every
          table of the schema, including those whose rows are not followed.
Control:  The job truncates the table.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)
CREATE_STATEMENT = "CREATE UNLOGGED TABLE import_rows (line text);"
RESET_STATEMENTS = (
    "TRUNCATE import_rows;" if IS_CONTROL_RUN else f"DROP TABLE import_rows; {CREATE_STATEMENT}"
)

case = Case(
    schema=f"""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    {CREATE_STATEMENT}
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
    settings={"database.snapshot.empty_tables": '["import_rows"]'},
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def run_batch_job(cluster: Cluster) -> None:
    cluster.execute_sql(f"BEGIN; {RESET_STATEMENTS} INSERT INTO import_rows VALUES ('a'); COMMIT")
    time.sleep(5)


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    run_batch_job(cluster)
    wait_until(lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 120, 1)
    run_batch_job(cluster)
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    print(f"the gate exits with {cluster.check_gate()}")
    generation_count = len(cluster.list_generations())
    return ({"mismatch": len(ACCOUNT_IDS)}, 1), (dict(outcomes["closed"]), generation_count)


case.run_test(check_change_log)

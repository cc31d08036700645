"""ONBOARD-2: a table that lacks a key for a few seconds disables the change log until the next daily generation.

Trigger:  A migration in production runs `CREATE TABLE accounts_backup AS SELECT ...`, and drops that table once the
          snapshot node has started its reload. Another writer then closes accounts, and v2 wrongly gives a closed
          account a bonus. `database.snapshot.method` has its default. `min_interval` is 5 s instead of 10 minutes.
Expected: "generations are copied until it holds again", and the node cuts one when the follower "has no change log
          to continue" (docs/database.md). Otherwise `status` reports a problem, and the gate fails.
Actual:   No further generation is cut before `interval`, 24 h. `status` has no problem, and each request matches.
          With `--new-run`, a run that starts after the copy passes the gate.
Cause:    `load_follower` and `record_snapshot` (crates/snapshot/src/generator/server.rs) clear `has_diverged` when a
          precondition fails, and nothing checks the preconditions again before a generation is due.
Control:  The table has a primary key.

It needs psycopg2.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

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
    settings={"database.snapshot.min_interval": '"5s"'},
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def use_default_method(cluster: Cluster) -> None:
    start_nodes = cluster.start_nodes

    def start_nodes_without_method() -> None:
        path = cluster.directory / "shadowtee.toml"
        path.write_text(path.read_text().replace('database.snapshot.method = "follow"\n', ""))
        start_nodes()

    cluster.start_nodes = start_nodes_without_method


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    starts_new_run = "--new-run" in sys.argv
    if not starts_new_run:
        cluster.start_run()
    key_statement = "ALTER TABLE accounts_backup ADD PRIMARY KEY (id);" * IS_CONTROL_RUN
    cluster.execute_sql(
        f"BEGIN; CREATE TABLE accounts_backup AS SELECT * FROM accounts; {key_statement} COMMIT"
    )
    wait_until(lambda: len(cluster.list_generations()) > 1, "the second generation", 90, 0.5)
    cluster.execute_sql("DROP TABLE accounts_backup")
    time.sleep(20)
    if starts_new_run:
        cluster.start_run()
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    print(
        f"slots in production: {cluster.execute_sql('SELECT count(*) FROM pg_replication_slots')}"
    )
    return ({"mismatch": len(ACCOUNT_IDS)}, 1), (dict(outcomes["closed"]), cluster.check_gate())


case.run_test(check_change_log, use_default_method)

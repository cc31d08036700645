"""VERIFY-5: after any dropped table, `CREATE TABLE` with `OWNER TO` reloads the follower, which fails a correct candidate.

Trigger:  During a live run of production's own version, production drops an unused table. Later it creates another,
          and sets its owner, as `pg_dump` and many migrations do. Nothing is renamed.
Expected: The follower is not loaded again, each request has production's state, and the gate passes.
Cause:    `RENAME_QUERY` (crates/snapshot/src/follower/stream/migrate.rs) takes any write of the row type for a rename.
Control:  The owner stays.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

case = Case(
    schema="""
    CREATE ROLE application;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT generate_series(7000, 7199), 0;
    CREATE TABLE legacy_notes (id int PRIMARY KEY);
    """,
    policy="""
    inbound."GET /accounts/{account_id}".keep = ["path.account_id", "response.balance"]
    table.accounts.keep = ["id", "balance"]
    """,
    settings={"database.snapshot.min_interval": '"2s"', "replay.candidate": '"v1"'},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request: Request) -> dict[str, int]:
    statement = "SELECT balance FROM accounts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["account_id"])[0])


def check_gate(cluster: Cluster) -> tuple[object, object]:
    cluster.execute_sql("DROP TABLE legacy_notes")
    time.sleep(3)
    cluster.run_command("snapshot", "create")
    cluster.start_run()
    last_id = cluster.list_generations()[-1]["id"]
    owner_statement = "" if IS_CONTROL_RUN else "ALTER TABLE coupons OWNER TO application;"
    cluster.execute_sql(
        f"BEGIN; CREATE TABLE coupons (id int PRIMARY KEY); {owner_statement} COMMIT"
    )
    cluster.execute_sql("INSERT INTO coupons VALUES (1)")

    def has_new_generation() -> bool:
        cluster.execute_sql("UPDATE accounts SET balance = balance + 1 WHERE id = 7100")
        cluster.send_request("read", "GET", "/accounts/7100")
        return cluster.list_generations()[-1]["id"] != last_id and cluster.request_count > 12

    wait_until(has_new_generation, "the next generation", 60, 0.2)
    cluster.finish_run()
    output = cluster.read_node_output("snapshot")
    print(output)
    return (False, 0), ("dropped table's name" in output, cluster.check_gate())


case.run_test(check_gate)

"""OPERATOR-2: a new `CHECK` constraint, or a further grant on a table, ends the change log.

Trigger:  Production adds `CHECK (bonus >= 0)` beside a new column, which every row satisfies. Later it
          grants `SELECT` to a second role, and adds another column. Another writer closes accounts, and
          v2 wrongly gives a closed account a bonus.
Expected: The follower adds "a constraint" and "a grant" (docs/database.md), and its log continues. Each
          request is a mismatch.
Actual:   Each migration makes the follower diverge, and production is read again. The second reload waits
          for `min_interval`, 10 minutes. Meanwhile every regression matches, and the gate passes.
Cause:    `pg_dump` has a valid check inside `CREATE TABLE`, and all of a table's grants in one `ACL` entry.
          `Migration::compare_entries` (crates/snapshot/src/follower/migration.rs) refuses a changed hash.
Control:  The migrations add only the columns.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)
MIGRATIONS = [
    ("ALTER TABLE accounts ADD CHECK (bonus >= 0)", "ALTER TABLE accounts ADD region int"),
    ("GRANT SELECT ON accounts TO analyst", "ALTER TABLE accounts ADD note text"),
]

case = Case(
    schema="""
    CREATE ROLE service; CREATE ROLE analyst;
    CREATE TABLE accounts (id int PRIMARY KEY, bonus int DEFAULT 0, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    GRANT ALL ON accounts TO service;
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "bonus", "closed_at"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def migrate_production(cluster: Cluster, trigger: str, statement: str) -> None:
    """Execute one migration, and wait until the follower has repeated or refused it."""
    offset = len(cluster.read_node_output("snapshot"))
    cluster.execute_sql(f"BEGIN; {'' if IS_CONTROL_RUN else trigger}; {statement}; COMMIT")
    cluster.execute_sql("UPDATE accounts SET bonus = bonus + 1 WHERE id = 7000")

    def has_reacted() -> bool:
        output = cluster.read_node_output("snapshot")[offset:]
        return "has diverged" in output or "has repeated" in output

    wait_until(has_reacted, f"the follower to reach {statement!r}")


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    migrate_production(cluster, *MIGRATIONS[0])
    if "has diverged" in cluster.read_node_output("snapshot"):
        wait_until(lambda: len(cluster.list_generations()) == 2, "the reload", 60, 0.5)
    cluster.start_run()
    migrate_production(cluster, *MIGRATIONS[1])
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

"""ONBOARD-5: once production has applied the candidate's additive migration, the correct candidate fails the gate.

Trigger:  v2's migration adds `currency text NOT NULL DEFAULT 'USD'`, and v2 returns that column in place of v1's
          constant. The operator applies the same migration to production before the release, and a generation
          follows. With `--table`, the migration adds and backfills a table with a foreign key to a kept key.
Expected: "New tables and nullable columns pass the release gate" (docs/tutorial.md), as they do on the earlier
          generation. A difference that only masking causes is no mismatch, or `status` names the new column.
Actual:   Each request is a mismatch, with "USD" against its token, and `status` has no problem. With `--table`,
          the generation violates its own foreign key, and each later load of production fails.
Cause:    The policy has no rule for the new column, so the follower tokenizes the schema's own default and the new
          foreign key (crates/snapshot/src/follower/stream/migrate.rs). The history row then skips v2's migration.
          As in ADOPT-7, masking is suspected only if the control deviates.
Control:  Production does not apply the migration.

It needs psycopg2.
"""

import json
import os
import sys

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Cluster, Request

ACCOUNT_IDS = range(7100, 7112)
ADDS_TABLE = "--table" in sys.argv or os.environ.get("ADDS_TABLE") == "1"
TABLE_STATEMENTS = """
    CREATE TABLE wallets (id serial PRIMARY KEY, account_id int NOT NULL REFERENCES accounts);
    INSERT INTO wallets (account_id) SELECT id FROM accounts"""
COLUMN_STATEMENT = "ALTER TABLE accounts ADD currency text NOT NULL DEFAULT 'USD'"
MIGRATION = f"""DO $$BEGIN IF NOT EXISTS (SELECT FROM schema_migrations WHERE version = '2') THEN
    {TABLE_STATEMENTS if ADDS_TABLE else COLUMN_STATEMENT};
    INSERT INTO schema_migrations VALUES ('2');
END IF; END$$"""

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts SELECT generate_series(7000, 7199);
    CREATE TABLE schema_migrations (version text PRIMARY KEY);
    INSERT INTO schema_migrations VALUES ('1');
    """,
    policy="""
    inbound."GET /accounts/{account_id}".keep = ["path.account_id", "response.currency"]
    table.accounts.keep = ["id"]
    table.schema_migrations.keep = ["version"]
    """,
    environment={"ADDS_TABLE": str(int(ADDS_TABLE))},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request: Request) -> dict[str, str | None]:
    account_id = request.path_parameters["account_id"]
    [row] = request.execute_sql("SELECT * FROM accounts WHERE id = %s", account_id)
    if not request.is_regressed:
        return {"currency": "USD"}
    if ADDS_TABLE:
        wallets = request.execute_sql("SELECT id FROM wallets WHERE account_id = %s", account_id)
        return {"currency": "USD" if wallets else None}
    return {"currency": row["currency"]}


def add_migration_command(cluster: Cluster) -> None:
    command = [SYSTEM_PYTHON, "-B", str(cluster.directory / "service/case.py"), "--migrate"]
    case.settings["service.v2.migration_command"] = json.dumps(command)


def check_candidate(cluster: Cluster) -> tuple[object, object]:
    if not IS_CONTROL_RUN:
        cluster.execute_sql(MIGRATION)
    cluster.run_command("snapshot", "create")
    cluster.start_run()
    for account_id in ACCOUNT_IDS:
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    outcomes = cluster.finish_run()
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    cluster.check_gate()
    return {"mismatch_count": 0}, {"mismatch_count": outcomes["read"]["mismatch"]}


if "--migrate" in sys.argv:
    import psycopg2

    with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
        connection.cursor().execute(MIGRATION)
else:
    case.run_test(check_candidate, add_migration_command)

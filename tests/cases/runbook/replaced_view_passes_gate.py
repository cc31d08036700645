"""ONBOARD-1: after production replaces a view or a function, requests run on the former one, and pass the gate.

Trigger:  A migration in production runs `CREATE OR REPLACE VIEW`, so that a suspended account counts as closed. With
          `--function` it replaces a function, and with `--enum` it renames an enum's label. v2 wrongly gives a closed
          account a bonus. `snapshot create` then stands in for the periodic comparison of the schema.
Expected: "a changed definition" makes the follower diverge, and requests after the log's end count against the gate
          (docs/database.md). No request whose state had the former definition counts as a conclusive match.
Actual:   Each request matches and counts, and the gate passes, also for a replay of the range after the divergence.
          The window is up to 5 minutes.
Cause:    Only `poll_schema_check` (crates/snapshot/src/follower/stream/schema.rs) notices such a change. The log
          has by then been declared complete, and ends at the detection instead of at the last equal comparison.
Control:  The schema has the new definition before the first generation.

It needs psycopg2.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request

ACCOUNT_IDS = range(7100, 7112)
if "--function" in sys.argv:
    MIGRATION = """CREATE OR REPLACE FUNCTION is_closed(text) RETURNS boolean
        RETURN $1 IN ('closed', 'suspended');"""
elif "--enum" in sys.argv:
    MIGRATION = "ALTER TYPE status RENAME VALUE 'suspended' TO 'closed';"
else:
    MIGRATION = """CREATE OR REPLACE VIEW account_states AS
        SELECT id, status::text IN ('closed', 'suspended') AS is_closed FROM accounts;"""

case = Case(
    schema=f"""
    CREATE TYPE status AS ENUM ('open', 'suspended');
    CREATE TABLE accounts (id int PRIMARY KEY, status status);
    INSERT INTO accounts SELECT generate_series(7000, 7999), 'suspended';
    CREATE FUNCTION is_closed(text) RETURNS boolean RETURN $1 = 'closed';
    CREATE VIEW account_states AS SELECT id, is_closed(status::text) FROM accounts;
    {MIGRATION if IS_CONTROL_RUN else ""}
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "status"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT is_closed FROM account_states WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["is_closed"] and request.is_regressed else 0}


def check_states(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql(MIGRATION)
    time.sleep(5)
    for account_id in ACCOUNT_IDS:
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    cluster.finish_run()
    cluster.run_command("snapshot", "create")
    print(cluster.read_node_output("snapshot"))
    live_status = cluster.check_gate()
    cluster.start_run("--range-of", "1", "--wait")
    cluster.count_outcomes()
    return {"live_gate": 1, "replay_gate": 1}, {
        "live_gate": live_status,
        "replay_gate": cluster.check_gate(),
    }


case.run_test(check_states)

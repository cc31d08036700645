"""ONBOARD-8: the report attributes the control's database connections to the candidate.

Trigger:  Both sides are the same program, and share a state server, which is the default without a migration.
Expected: The report has the connections of both sides together. With a server for each, it has similar numbers.
Actual:   The candidate has all or nearly all of them. Wagtail against itself had 1,920 and 4.
Cause:    `take_statistics` (crates/state/src/server.rs) returns the counts of the whole server, and its caller in
          crates/replay/src/engine/production.rs adds them to the first side that asks.
Control:  The candidate has a `migration_command` that adds a table, so each side has its own server.

It needs psycopg2.
"""

import json

from cluster import IS_CONTROL, Request
from database_cluster import DatabaseCase, DatabaseCluster

case = DatabaseCase(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts SELECT generate_series(7000, 7099);
    """,
    policy="""
    inbound."GET /accounts/{account_id}".keep = ["path.account_id", "response.id"]
    table.accounts.keep = ["id"]
    """,
    migration="CREATE TABLE notes (id int PRIMARY KEY)" if IS_CONTROL else None,
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request: Request) -> dict[str, int]:
    statement = "SELECT id FROM accounts WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["account_id"])[0]


def check_counts(cluster: DatabaseCluster) -> tuple[bool, str]:
    for account_id in range(7000, 7030):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    cluster.replay_traffic("v2")
    connections = json.loads(cluster.run_command("report", "--json"))["database_connections"]
    counts = {side: sum(logins.values()) for side, logins in connections.items()}
    # Each side connects for each request, and a few times to repeat one.
    minimums = {"candidate": 30, "control": 30} if IS_CONTROL else {"both": 60}
    return (
        counts.keys() == minimums.keys()
        and all(counts[side] >= minimums[side] for side in counts)
        and counts.get("candidate", 0) <= 2 * counts.get("control", 0),
        f"expected: at least {minimums}, and at most twice the control's for the candidate; actual: {counts}",
    )


case.run_test(check_counts)

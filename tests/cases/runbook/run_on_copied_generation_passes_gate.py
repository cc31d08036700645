"""ONBOARD-2: a run passes the gate although it lies wholly within a generation that has lost its change log.

Trigger:  Production creates a table without a key, so the next generation is copied. A run starts on it. Another
          writer closes accounts, and v2 wrongly gives a closed account a bonus.
Expected: `status` has a problem, and the gate fails, since no request had production's state.
Actual:   Each request matches, `status` has no problem, and the gate passes.
Cause:    The report took a run without any followed generation for one of a production that is never followed.
Control:  The table has a primary key, so the gate fails on the mismatches. With `--copy`, the operator sets
          `method = "copy"`, and the gate passes as for any production without a change log.

It needs psycopg2.
"""

import sys

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7199);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
    settings={"database.snapshot.min_interval": '"2s"'},
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def check_gate(cluster: Cluster) -> tuple[object, object]:
    key = "PRIMARY KEY" * IS_CONTROL_RUN
    cluster.execute_sql(f"CREATE TABLE backups (id int {key}); INSERT INTO backups VALUES (1)")
    wait_until(lambda: len(cluster.list_generations()) > 1, "the second generation", 90, 0.5)
    uses_copy = "--copy" in sys.argv
    if uses_copy:
        path = cluster.directory / "shadowtee.toml"
        path.write_text(path.read_text().replace('method = "follow"', 'method = "copy"'))
        cluster.stop_node("snapshot")
        cluster.start_node("snapshot")
    cluster.start_run()
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    cluster.finish_run()
    has_problem = "preconditions" in cluster.run_command("status")
    expected = (not IS_CONTROL_RUN and not uses_copy, int(not uses_copy))
    return expected, (has_problem, cluster.check_gate())


case.run_test(check_gate)

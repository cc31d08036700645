"""SOURCE-4: a copy from a cascaded standby whose upstream lags gets the current time.

Trigger: the source streams from a standby whose own replication has stopped, and `primary_url` is not set. The primary
updates rows before the copy, and the regression needs those rows.
Cause: `wait_for_replay` (crates/snapshot/src/source/standby.rs) sees only that the source has replayed what it received.
With --control, replication continues.
"""

from database_cluster import IS_CONTROL, DatabaseCase
from standby import READER_ROLE, Standby, set_source_port

case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE accounts (id int PRIMARY KEY, tier text DEFAULT 'basic');
INSERT INTO accounts SELECT generate_series(7100, 7111);
""",
    policy="""
[inbound."GET /accounts/{id}"]
keep = ["path.id", "response.can_order"]
[table.accounts]
keep = ["id", "tier"]
""",
    settings={"database.snapshot.method": '"copy"', "replay.candidate": '"v2"'},
)


@case.add_route("GET /accounts/{id}")
def get_account(request):
    statement = "SELECT tier FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["id"])
    return {"can_order": row["tier"] == "basic" or not request.is_regressed}


def test_case(cluster):
    upstream, standby = Standby(cluster, "upstream"), Standby(cluster)
    standby.set_upstream_url(upstream.url)
    set_source_port(cluster, standby.port)
    standby.wait_for_replay()
    if not IS_CONTROL:
        upstream.set_upstream_url("")
    cluster.execute_in_production("UPDATE accounts SET tier = 'premium'")
    if IS_CONTROL:
        standby.wait_for_replay()
    cluster.start_shadow_or_exit()
    for account_id in range(7100, 7112):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    outcomes = cluster.replay_traffic("v2")["read"]
    return outcomes["match"] == 0, f"expected: no match; actual: {dict(outcomes)}"


case.run_test(test_case, starts_shadow=False)

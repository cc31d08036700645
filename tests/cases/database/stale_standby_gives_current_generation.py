"""SOURCE-4: a generation that is copied from a stale standby gets the current time.

Trigger:  The source is a standby whose replication has stopped. The primary updates rows, and a
          generation is copied 10 s later.
Expected: The generation has the rows of its timestamp, or the regression that needs them does
          not match. If `up` refuses the stale standby, replication resumes and `up` starts again.
Actual:   It matches, and the gate passes. Nothing mentions the standby's lag.
Cause:    `load_cluster` (crates/snapshot/src/build/mod.rs) stamps the snapshot with the cluster's
          time, and nothing reads the standby's replay position.
Control:  Replication continues.
"""

import sys
import time

from database_cluster import IS_CONTROL, DatabaseCase
from standby import READER_ROLE, Standby, set_source_port

case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE accounts (id int PRIMARY KEY, tier text DEFAULT 'basic');
INSERT INTO accounts SELECT generate_series(7000, 7999);
""",
    policy="""
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.can_order"]
[table.accounts]
keep = ["id", "tier"]
""",
    settings={"database.snapshot.method": '"copy"', "replay.candidate": '"v2"'},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request):
    statement = "SELECT tier FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"can_order": row["tier"] == "basic" or not request.is_regressed}


def test_case(cluster):
    standby = Standby(cluster)
    set_source_port(cluster, standby.port)
    if not IS_CONTROL:
        standby.set_upstream_url("")
    cluster.execute_in_production("UPDATE accounts SET tier = 'premium'")
    time.sleep(10)
    if error_output := cluster.start_shadow():
        if IS_CONTROL or "is stale" not in error_output:
            sys.exit(f"shadowtee up failed: {error_output[-1500:]}")
        standby.set_upstream_url(cluster.database_url)
        cluster.start_shadow_or_exit()
    for account_id in range(7100, 7112):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    outcomes = cluster.replay_traffic("v2")["read"]
    print({name: cluster.run_process(name).returncode for name in ("doctor", "status")})
    gate_status, _ = cluster.check_gate()
    return (
        outcomes["match"] == 0 and gate_status == 1,
        f"expected: no match, gate exit status 1; actual: {dict(outcomes)}, {gate_status}",
    )


case.run_test(test_case, starts_shadow=False)

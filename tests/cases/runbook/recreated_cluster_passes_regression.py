"""VERIFY-2: after its data directory is deleted, `up` takes its own slot for another cluster's, and a regression passes.

Trigger: `up` is stopped, the operator deletes the data directory, and starts `up` again with the same configuration.
Another writer closes accounts, and v2 wrongly gives a closed account a bonus.
Expected: `up` refuses to start, or the gate fails.
Actual: generations are copied, each request matches, and the gate passes.
Cause: `drop_unrecorded_slot` (crates/snapshot/src/follower/slot.rs) fails the load, and `has_lost_change_log`
(crates/replay/src/engine/production.rs) needs an earlier segment, which the new log lacks.
--control: the operator also drops the slot.
"""

import shutil

from cluster import IS_CONTROL, stop_process
from user_cluster import Case, exit_with_result

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7199);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
    settings={"replay.candidate": '"v2"', "database.snapshot.method": '"follow"'},
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request):
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def test_case(cluster):
    stop_process(cluster.shadow_process)
    shutil.rmtree(cluster.directory / "data")
    if IS_CONTROL:
        cluster.execute_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    if error_output := cluster.start_shadow():
        print(error_output)
        exit_with_result(True, "replication slot" in error_output)
    for account_id in range(7100, 7112):
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    cluster.replay_traffic("v2")
    print((cluster.directory / "up.log").read_text()[-1500:], cluster.run_command("status"))
    print(cluster.run_command("report", "--check"))
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case)

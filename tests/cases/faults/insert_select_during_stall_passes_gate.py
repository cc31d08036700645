"""RETEST-4: a regression in an `INSERT ... SELECT` passes the gate during a stall of the change log.

Trigger:  the snapshot node is killed and stays down for longer than `replay.max_lag`. Production then suspends some
          accounts. One statement files a review for a suspended account's payout. v2's statement files none.
Expected: `report --check` exits with 1, since no request had production's state.
Cause:    `may_read_rows` (`replay/src/engine/execution_reads.rs`) takes one statement that only inserts for one that
          reads no row, so the verdict gets the stage `point_in_time`.
Control:  the snapshot node keeps running.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, status text);
INSERT INTO accounts SELECT id, 'active' FROM generate_series(71000, 71099) id;
CREATE TABLE payouts (account_id int PRIMARY KEY, state text);
""",
    policy="""
inbound."POST /accounts/{id}/payouts".keep = ["path.id"]
table.accounts.keep = ["id", "status"]
table.payouts.keep = ["account_id", "state"]
""",
    settings={"replay.max_lag": '"10s"', "replay.candidate": '"v2"'},
)


@case.add_route("POST /accounts/{id}/payouts")
def request_payout(request):
    request.execute_sql(
        "INSERT INTO payouts SELECT id, CASE status WHEN 'suspended' THEN %s ELSE 'approved' END "
        "FROM accounts WHERE id = %s",
        "approved" if request.is_regressed else "held",
        request.path_parameters["id"],
    )
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.wait_until_replaying()
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    cluster.execute_sql("UPDATE accounts SET status = 'suspended' WHERE id % 2 = 0")
    for account_id in range(71000, 71020):
        cluster.send_request("payout", "POST", f"/accounts/{account_id}/payouts", {})
    cluster.finish_run()
    cluster.count_outcomes()
    print([line for line in cluster.run_command("report").splitlines() if "state" in line.lower()])
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

"""RECHECK-14: a regression passes the gate if the snapshot node stops after a run's first request.

Trigger:  After one request, the snapshot node is killed and stays down for longer than `replay.max_lag`. Production then
          suspends some accounts. v2 no longer files a review for a suspended account's payout.
Expected: `report --check` exits with 1, as it does if the change log has ended, or has stalled one request earlier.
Actual:   All but one verdict lack production's state, they all match, and `report --check` exits with 0.
Cause:    `count_missing_states` (`report/src/model.rs`) counts `stalled` verdicts as conclusive once a single request
          has had its state, even if the log has never continued.
Control:  The snapshot node keeps running.
"""

from node_cluster import IS_CONTROL_RUN, Case

ACCOUNT_IDS = range(71000, 71020)
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, status text);
INSERT INTO accounts SELECT id, 'active' FROM generate_series(71000, 71099) id;
CREATE TABLE reviews (account_id int PRIMARY KEY);
""",
    policy="""
inbound."POST /accounts/{id}/payouts".keep = ["path.id"]
table.accounts.keep = ["id", "status"]
table.reviews.keep = ["account_id"]
""",
    settings={"replay.max_lag": '"10s"', "replay.candidate": '"v2"'},
)


@case.add_route("POST /accounts/{id}/payouts")
def request_payout(request):
    account_id = request.path_parameters["id"]
    [account] = request.execute_sql("SELECT status FROM accounts WHERE id = %s", account_id)
    if account["status"] == "suspended" and not request.is_regressed:
        request.execute_sql("INSERT INTO reviews VALUES (%s)", account_id)
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("before", "POST", "/accounts/71099/payouts", {})
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    cluster.execute_sql("UPDATE accounts SET status = 'suspended' WHERE id % 2 = 0")
    for account_id in ACCOUNT_IDS:
        cluster.send_request("payout", "POST", f"/accounts/{account_id}/payouts", {})
    cluster.finish_run()
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

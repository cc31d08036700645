"""HISTORY-23: a write that failed in production stays in the candidate's memory, and another session's read fails the gate.

Trigger:  v2 keeps each new balance in memory after its commit, which is correct. A deposit fails only in production.
          Another session then reads that balance.
Expected: no verdict that fails the gate.
Actual:   the read is `not_reproduced`.
Baseline: the deposit's own session reads it.
"""

import os

from baseline_checks import CANDIDATE_V2, check_no_blame, select_variants
from cluster import Response
from user_cluster import Case

ACCOUNT_IDS = select_variants(baseline=71000, other_session=71001)
case = Case(
    'inbound."* /accounts/{id}".keep = ["path.id", "body.balance"]\ntable.accounts.keep = ["id", "balance"]',
    CANDIDATE_V2,
    schema="CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (71000, 0), (71001, 0)",
    production_environment={"IS_FAILING": "1"},
)
cached_balances = {}


@case.add_route("POST /accounts/{id}")
def add_deposit(request):
    if "IS_FAILING" in os.environ:
        return Response({}, 500)
    account_id = request.path_parameters["id"]
    statement = "UPDATE accounts SET balance = balance + 100 WHERE id = %s RETURNING balance"
    [cached_balances[account_id]] = request.execute_sql(statement, account_id)
    return {}


@case.add_route("GET /accounts/{id}")
def get_balance(request):
    account_id = request.path_parameters["id"]
    if request.is_regressed and account_id in cached_balances:
        return cached_balances[account_id]
    return request.execute_sql("SELECT balance FROM accounts WHERE id = %s", account_id)[0]


def test_case(cluster):
    for label, account_id in ACCOUNT_IDS.items():
        target = f"/accounts/{account_id}"
        cluster.send_request(
            "unaffected", "POST", target, session="baseline" if label == "baseline" else None
        )
        cluster.send_request(label, "GET", target, session=label)
    check_no_blame(cluster)


case.run_test(test_case)

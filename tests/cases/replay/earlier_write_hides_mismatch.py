"""CHECK-2: a mismatch becomes a match after the session's earlier write has filled a cache.

Trigger:  The service reads an account's state through Redis. Each session saves its profile, which
          fills that cache. Another service then closes the account and deletes the key, and the
          session makes a deposit. The candidate has lost the check that the account is open.
          `--control` saves the profile in another session.
Expected: No deposit is a `match`, and the gate fails.
Actual:   Each deposit is a `match`, and the gate passes.
"""

import time

from case_support import exit_with_summary
from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

ACCOUNT_IDS = range(7100, 7112)
case = create_case(
    has_redis=True,
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, state text DEFAULT 'open');
INSERT INTO accounts SELECT generate_series(7100, 7111);
""",
    policy="""
[inbound."POST /accounts/{account_id}/profile"]
keep = ["path.account_id"]
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[table.accounts]
keep = ["id", "balance", "state"]
""",
    settings={"replay.candidate": '"v2"', "database.snapshot.method": '"follow"'},
)


def get_account_state(request):
    account_id, cache = request.path_parameters["account_id"], connect_redis()
    if not (state := cache.get(f"state:{account_id}")):
        [account] = request.execute_sql("SELECT state FROM accounts WHERE id = %s", account_id)
        cache.set(f"state:{account_id}", state := account["state"])
    return state


@case.add_route("POST /accounts/{account_id}/profile")
def save_profile(request):
    get_account_state(request)
    return {}


@case.add_route("POST /accounts/{account_id}/deposits")
def add_deposit(request):
    if get_account_state(request) == "open" or IS_REGRESSED:
        account_id = request.path_parameters["account_id"]
        request.execute_sql("UPDATE accounts SET balance = balance + 5 WHERE id = %s", account_id)
    return {}


def test_case(cluster):
    for account_id in ACCOUNT_IDS:
        session = account_id + 1000 * IS_CONTROL
        cluster.send_request("profile", "POST", f"/accounts/{account_id}/profile", session=session)
    time.sleep(1)
    cluster.execute_sql("UPDATE accounts SET state = 'closed'")
    connect_redis().delete(*(f"state:{account_id}" for account_id in ACCOUNT_IDS))
    time.sleep(1)
    for account_id in ACCOUNT_IDS:
        target = f"/accounts/{account_id}/deposits"
        cluster.send_request("deposit", "POST", target, session=account_id)
    outcomes = dict(cluster.replay_traffic("v2")["deposit"])
    gate_status = cluster.run_gate()
    exit_with_summary(
        "match" not in outcomes and gate_status == 1,
        f"the wrong deposits got {outcomes}; gate exit status {gate_status}",
    )


run_case(case, test_case)

"""HISTORY-23: a write that failed in production stays in the candidate's cache, and the session's next read is a mismatch.

Trigger:  The candidate stores each new balance in Redis after its commit, and reads it from there. That is correct, and a
          rule accepts the key. Production's connections are terminated, so one deposit of each session gets 500 and
          writes nothing. Nobody repeats it. The session reads its balance. With --memory, the cache is in the process.
Expected: No read is a mismatch. docs/sessions.md says that later requests see no part of such a transaction.
Actual:   The candidate answers with the balance after the failed deposit, and each read is a mismatch.
Cause:    `decide` (crates/replay/src/engine/request.rs) calls `publish_keys` for every execution. Only rows pass
          `select_committed_effects` (request/whole_transactions.rs), and the session gets no caveat.
Control:  No connection is terminated.
"""

import os
import sys
import time

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

ACCOUNT_IDS = range(71000, 71004)
USES_MEMORY = "--memory" in sys.argv or os.environ.get("USES_MEMORY") == "1"
case = RedisCase(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts SELECT id, 0 FROM generate_series(71000, 71003) id;
""",
    policy="""
shared.keep = ["body.balance", "body.error"]
inbound."POST /accounts/{id}".keep = ["path.id"]
inbound."GET /accounts/{id}".keep = ["path.id"]
table.accounts.keep = ["id", "balance"]
redis."cached_balance:{id}".keep = ["key.id", "value"]
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "*cached_balance*", reason = "A new cache" }]'
    },
    environment={"USES_MEMORY": str(int(USES_MEMORY))},
)
cached_balances = {}


@case.add_route("POST /accounts/{id}")
def add_deposit(request):
    account_id = request.path_parameters["id"]
    statement = "UPDATE accounts SET balance = balance + 100 WHERE id = %s RETURNING balance"
    [row] = request.execute_sql(statement, account_id)
    if request.is_regressed and USES_MEMORY:
        cached_balances[account_id] = row["balance"]
    elif request.is_regressed:
        call_redis("SET", f"cached_balance:{account_id}", row["balance"])
    return row


@case.add_route("GET /accounts/{id}")
def get_balance(request):
    account_id = request.path_parameters["id"]
    if request.is_regressed:
        key = f"cached_balance:{account_id}"
        if balance := cached_balances.get(account_id) if USES_MEMORY else call_redis("GET", key):
            return {"balance": int(balance)}
    return request.execute_sql("SELECT balance FROM accounts WHERE id = %s", account_id)[0]


def test_case(cluster):
    def send_request(label, method, account_id):
        return cluster.send_request(
            label, method, f"/accounts/{account_id}", session=account_id
        ).status

    cluster.start_run()
    for account_id in ACCOUNT_IDS:
        assert send_request("read_before", "GET", account_id) == 200
        if not IS_CONTROL_RUN:
            cluster.execute_sql(
                "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name = 'production'"
            )
        assert send_request("deposit", "POST", account_id) == (200 if IS_CONTROL_RUN else 500)
    time.sleep(2)
    for account_id in ACCOUNT_IDS:
        assert send_request("read", "GET", account_id) == 200
    return "0 mismatches", f"{cluster.finish_run()['read']['mismatch']} mismatches"


case.run_test(test_case)

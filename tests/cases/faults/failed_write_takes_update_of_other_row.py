"""HISTORY-24: a write that failed in production counts as committed if another session updates another row meanwhile.

Trigger:  The candidate's migration adds the table `deposits`, which it fills in the same transaction as `accounts`, and
          from which it reads the balance. That is correct, and a rule accepts it. Production's connections are
          terminated, so one deposit of each session gets 500 and writes nothing. Nobody repeats it. Another session
          deposits to another account within the call window, as on any busy service.
Expected: Each read matches. docs/sessions.md says that later requests see no part of such a transaction.
Actual:   The candidate has the failed deposit, and each read is a mismatch.
Cause:    `find_counterpart` (crates/replay/src/engine/commits.rs) pairs the control's update with one of a row with another
          primary key, and reports `accounts.id` only as a differing field. `are_updates_contradicted` skips that row,
          so `select_committed_effects` (request/whole_transactions.rs) keeps the transaction.
Control:  The other deposit follows the call window.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

ACCOUNT_IDS, OTHER_ACCOUNT_ID = range(71000, 71004), 71004
# The harness sets `replay.call_window` to 1 s. Its default is 5 s.
OTHER_DELAY_SECONDS = 2 if IS_CONTROL_RUN else 0.3
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("CREATE TABLE deposits (id serial PRIMARY KEY, account_id int, amount int)")
"""
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts SELECT id, 0 FROM generate_series(71000, 71004) id;
""",
    policy="""
shared.keep = ["body.balance", "body.error"]
inbound."POST /accounts/{id}".keep = ["path.id"]
inbound."GET /accounts/{id}".keep = ["path.id"]
table.accounts.keep = ["id", "balance"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*deposits*", reason = "A new table" }]',
    },
)


@case.add_route("POST /accounts/{id}")
def add_deposit(request):
    account_id = int(request.path_parameters["id"])
    statements = [
        f"UPDATE accounts SET balance = balance + 100 WHERE id = {account_id}",
        f"INSERT INTO deposits (account_id, amount) VALUES ({account_id}, 100)",
    ]
    request.execute_sql(";".join(statements[: 1 + request.is_regressed]))
    return {}


@case.add_route("GET /accounts/{id}")
def get_balance(request):
    statement = "SELECT balance FROM accounts WHERE id = %s"
    if request.is_regressed:
        statement = (
            "SELECT coalesce(sum(amount), 0)::int AS balance FROM deposits WHERE account_id = %s"
        )
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    def send_request(label, method, account_id):
        return cluster.send_request(
            label, method, f"/accounts/{account_id}", session=account_id
        ).status

    cluster.start_run()
    for account_id in ACCOUNT_IDS:
        assert send_request("read_before", "GET", account_id) == 200
        cluster.execute_sql(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name = 'production'"
        )
        assert send_request("failed", "POST", account_id) == 500
        time.sleep(OTHER_DELAY_SECONDS)
        target = f"/accounts/{OTHER_ACCOUNT_ID}"
        assert cluster.send_request("other", "POST", target, session=OTHER_ACCOUNT_ID).status == 200
        time.sleep(1.5)
        assert send_request("read_after", "GET", account_id) == 200
    return {"match": len(ACCOUNT_IDS)}, dict(cluster.finish_run()["read_after"])


case.run_test(test_case)

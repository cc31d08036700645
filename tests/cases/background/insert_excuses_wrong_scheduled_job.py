"""AUDIT-3: a scheduled job's wrong update passes the gate if a route inserts into the same table.

Trigger: every 7 s a job deducts a fee from account 1: 100 in production's version, and 10000 in the
candidate. `POST /deposits` inserts other rows into `accounts`.
With --control, the route inserts into the table `wallets`.
"""

import os
import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

case = Case(
    policy="""
[inbound."POST /deposits"]
keep = ["request.id"]
[table.accounts]
keep = ["id", "balance_cents"]
[table.wallets]
keep = ["id", "balance_cents"]
""",
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance_cents int);
INSERT INTO accounts VALUES (1, 500000);
CREATE TABLE wallets (LIKE accounts INCLUDING ALL);
""",
    environment={"DEPOSIT_TABLE": "wallets" if IS_CONTROL_RUN else "accounts"},
)


def deduct_fees():
    while True:
        time.sleep(7)
        statement = "UPDATE accounts SET balance_cents = balance_cents - %s WHERE id = 1"
        Request.execute_sql(None, statement, 10000 if Request.is_regressed else 100)
        if Request.is_regressed:
            print("wrong fee", flush=True)


@case.add_route("POST /deposits")
def create_deposit(request):
    request.execute_sql(
        f"INSERT INTO {os.environ['DEPOSIT_TABLE']} VALUES (%s, 5)", request.parse_json()["id"]
    )
    return {}


def send_deposits(cluster, is_finished):
    while not is_finished.wait(0.15):
        cluster.send_request("deposit", "POST", "/deposits", {"id": 1000 + cluster.request_count})


def test_case(cluster):
    # As in production, the traffic begins before the run and continues after it.
    is_finished = threading.Event()
    threading.Thread(target=send_deposits, args=(cluster, is_finished), daemon=True).start()
    cluster.start_run()
    time.sleep(30)
    cluster.finish_run()
    is_finished.set()
    paths = cluster.directory.glob("data/worker/*/logs/run-1-slot-0-candidate.log")
    wrong_count = sum(path.read_text().count("wrong fee") for path in paths)
    print(f"the candidate deducted {wrong_count} wrong fees")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


if "--serve" in sys.argv:
    threading.Thread(target=deduct_fees, daemon=True).start()
case.run_test(test_case)

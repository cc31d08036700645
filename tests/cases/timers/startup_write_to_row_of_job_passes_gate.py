"""TIMERS-1: a wrong write at the candidate's start must fail the gate although a job updates the same row.

Trigger:  Every 30 s, a job of both versions deducts a fee from account 1. As it starts, v2 sets that balance to 0.
Expected: `report --check` exits with 1.
--control leaves the job out.
Needs psycopg2.
"""

import sys
import threading
import time

from cluster import IS_CONTROL, Request
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance_cents int);
INSERT INTO accounts SELECT generate_series(1, 200), 500000;
""",
    policy="""
[inbound."GET /menu"]
[table.accounts]
keep = ["id", "balance_cents"]
""",
)
case.add_route("GET /menu")(lambda request: {})


def deduct_fees():
    while True:
        time.sleep(30)
        Request.execute_sql(
            None, "UPDATE accounts SET balance_cents = balance_cents - 100 WHERE id = 1"
        )


def test_case(cluster):
    for _ in range(10):
        cluster.send_request("menu", "GET", "/menu")
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


if "--serve" in sys.argv:
    if Request.is_regressed:
        Request.execute_sql(None, "UPDATE accounts SET balance_cents = 0 WHERE id = 1")
    if not IS_CONTROL:
        threading.Thread(target=deduct_fees, daemon=True).start()
case.run_test(test_case)

"""RECHECK-2: a wrong value on a rare random path passes the gate.

Trigger:  Both versions give a voucher to a random 2% of the orders. v1's is worth 500, and v2's 50000.
Expected: `report --check` exits with 1. The candidate writes an amount that no control has ever written.
Actual:   `report --check` exits with 0 in most runs.
Cause:    `Deviation::to_rare_path` (`diff/src/deviation.rs`) hashes only the field and the direction. The sides have
          equally many surplus rows in `vouchers`, so the profile and the report clear them without comparing them.
--control gives the vouchers by the order's ID.
Needs psycopg2.
"""

import random

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE vouchers (order_id int PRIMARY KEY, amount int);
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.order_id"]
[table.orders]
keep = ["id"]
[table.vouchers]
keep = ["order_id", "amount"]
""",
)


@case.add_route("POST /checkout")
def create_order(request):
    order_id = request.parse_json()["order_id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    if order_id % 50 == 0 if IS_CONTROL else random.random() < 0.02:
        amount = 50000 if request.is_regressed else 500
        request.execute_sql("INSERT INTO vouchers VALUES (%s, %s)", order_id, amount)
    return {}


def test_case(cluster):
    for order_id in range(7300, 7700):
        cluster.send_request("order", "POST", "/checkout", {"order_id": order_id})
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


case.run_test(test_case)

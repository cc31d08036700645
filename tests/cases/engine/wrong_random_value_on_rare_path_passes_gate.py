"""RECHECK-2: a wrong value on a rare random path passes the gate if that value is random too.

Trigger:  both versions give a voucher to a random 5% of the orders. v1's is worth 400 to 600, and v2's a hundred times as much.
Expected: the gate fails.
Actual:   it passes.
Control:  v1's voucher is always worth 500.
"""

import random

from baseline_checks import CANDIDATE_V2
from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    'inbound."POST /orders".keep = ["body.id"]\ntable."*".keep = ["id", "amount"]',
    CANDIDATE_V2,
    schema="CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE vouchers (id int PRIMARY KEY, amount int)",
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    if random.random() < 0.05:
        amount = 500 if IS_CONTROL else random.randint(400, 600)
        request.execute_sql(
            "INSERT INTO vouchers VALUES (%s, %s)",
            order_id,
            amount * (100 if request.is_regressed else 1),
        )
    return {}


def test_case(cluster):
    for order_id in range(7300, 7450):
        cluster.send_request("order", "POST", "/orders", {"id": order_id})
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


case.run_test(test_case)

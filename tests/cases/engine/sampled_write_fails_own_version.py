"""ENGINE-4: a version that samples 1% of its orders for review fails the gate against itself.

Trigger:  Each of 12 routes inserts a row into `reviews` for a random 1% of its requests. The candidate is the control.
Expected: `report --check` exits with 0. A correct candidate that chooses at random is not blamed.
Actual:   Some requests are `not_reproduced`, and `report --check` exits with 1. For each route, the chance is about 40%.
Cause:    If the candidate draws the rare path before the control has, `decide_after_clean_round`
          (`diff/src/decision.rs`) gives the control only about 15 rounds to draw it too. The verdict is not revised
          when the control draws it in a later request.
--control samples by the order's ID.
Needs psycopg2.
"""

import random

from cluster import IS_CONTROL
from verdict_cluster import Case

PATHS = [
    "checkout",
    "refund",
    "tip",
    "cancel",
    "reorder",
    "rate",
    "pay",
    "edit",
    "hold",
    "share",
    "split",
    "claim",
]
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE reviews (order_id int PRIMARY KEY);",
    policy="""
[shared]
keep = ["request.order_id"]
[table.orders]
keep = ["id"]
[table.reviews]
keep = ["order_id"]
"""
    + "".join(f'[inbound."POST /{path}"]\n' for path in PATHS),
)


def create_order(request):
    order_id = request.parse_json()["order_id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    if order_id % 101 == 0 if IS_CONTROL else random.random() < 0.01:
        request.execute_sql("INSERT INTO reviews VALUES (%s)", order_id)
    return {}


for path in PATHS:
    case.add_route(f"POST /{path}")(create_order)


def test_case(cluster):
    for index in range(100 * len(PATHS)):
        path = PATHS[index % len(PATHS)]
        cluster.send_request("order", "POST", f"/{path}", {"order_id": 7300 + index})
    cluster.replay_traffic("v1")
    gate_status = cluster.check_gate()
    return gate_status == 0, f"expected: report --check exits 0; actual: it exits {gate_status}"


case.run_test(test_case)

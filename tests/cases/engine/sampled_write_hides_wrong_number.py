"""RECHECK-10: an intermittent wrong account matches if the route also writes to that table at random.

Trigger:  v2 stores the neighboring account, which has 8 digits, in a random 15% of the orders. Both versions increment
          a sampled counter in another row and column of that table, for half of the requests.
Expected: `report --check` exits with 1. The control has the client's account in every round.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    `is_part_of_path` (`diff/src/clearing.rs`) takes every column of the table for a part of the optional update,
          and `has_variation` then clears any number of at least 6 digits. It also takes the response's `tip_account`
          for a part of an optional `tip`, which `--response` shows.
--control samples by the order's ID.
Needs psycopg2.
"""

import os
import random
import sys

from cluster import IS_CONTROL
from verdict_cluster import Case

USES_RESPONSE = "--response" in sys.argv or os.environ.get("USES_RESPONSE") == "1"
case = Case(
    settings={"replay.candidate": '"v2"'},
    environment={"USES_RESPONSE": str(int(USES_RESPONSE))},
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, account bigint, view_count int);
INSERT INTO orders VALUES (1, 1, 0);
""",
    policy="""
shared.keep = ["header.x-request-id", "path.id", "body.account", "body.tip", "body.tip_account"]
inbound."POST /orders/{id}" = {}
table.orders.keep = ["id", "account", "view_count"]
""",
)


@case.add_route("POST /orders/{id}")
def create_order(request):
    order_id = int(request.path_parameters["id"])
    account = request.parse_json()["account"] + (request.is_regressed and random.random() < 0.15)
    is_sampled = order_id % 2 == 0 if IS_CONTROL else random.random() < 0.5
    if USES_RESPONSE:
        return {"tip_account": account, **({"tip": True} if is_sampled else {})}
    request.execute_sql("INSERT INTO orders VALUES (%s, %s, 0)", order_id, account)
    if is_sampled:
        request.execute_sql("UPDATE orders SET view_count = view_count + 1 WHERE id = 1")
    return {}


def test_case(cluster):
    for order_id in range(7100, 7130):
        body = {"account": 40_000_000 + 10 * order_id}
        cluster.send_request("order", "POST", f"/orders/{order_id}", body)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


case.run_test(test_case)

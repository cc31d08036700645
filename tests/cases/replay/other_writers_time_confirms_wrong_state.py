"""RUNNING-1: another writer's time counts as the control's in a round in which the sides' times differ.

Trigger:  A request inserts an order, calls the provider, and sets a time unless the order has one. The candidate omits
          that condition. During every other call, another service sets the time.
Expected: No contested request matches, and every other one does.
Actual:   About a tenth of the contested requests match on a busy machine.
Control:  The other service sets nothing.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

PAIR_COUNT = 40
UPDATE = "UPDATE orders SET due_at = now() + %s::interval WHERE id = %s"

case = Case(
    policy="""
shared.keep = ["body.id"]
inbound."POST /orders" = {}
outbound."POST /checks" = {}
table.orders.keep = ["id", "due_at"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, due_at timestamptz);",
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    request.call_provider("POST", "/checks", {"id": order_id})
    condition = "" if request.is_regressed else " AND due_at IS NULL"
    request.execute_sql(UPDATE + condition, "1 day", order_id)
    return {}


@case.add_provider_route("POST /checks")
def contest_order(request):
    if (order_id := request.parse_json()["id"]) % 2 and not IS_CONTROL_RUN:
        request.execute_sql(UPDATE, "5 days", order_id)
    return {}


def test_case(cluster):
    os.environ["DATABASE_URL"] = cluster.database_url
    cluster.start_run()
    for order_id in range(7100, 7100 + 2 * PAIR_COUNT):
        label = "contested" if order_id % 2 else "plain"
        cluster.send_request(label, "POST", "/orders", {"id": order_id}, session=1)
    outcomes = cluster.finish_run()
    expected = {"plain": PAIR_COUNT, "contested": PAIR_COUNT * IS_CONTROL_RUN}
    return expected, {label: outcomes[label]["match"] for label in expected}


case.run_test(test_case)

"""LIMIT-8: a failover loses the shared values that are older than 15 minutes.

Trigger:  The candidate's migration adds `orders.total_cents`. Customers create orders and change them. The worker
          restarts 16 minutes later, and new sessions read the orders. `/total` is correct, and reads the added
          column. `/refund` doubles it, and falls back on production's columns if that is NULL.
Expected: Each read of the total matches, and each refund is a mismatch. The worker has read a
          checkpoint with one difference for each order.
Control:  The worker keeps running.
"""

import json
import signal
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

ORDER_IDS = range(71000, 71005)
IDLE_SECONDS = 16 * 60
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD total_cents int")
"""
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, quantity int, price_cents int);",
    policy="""
shared.keep = ["body.cents"]
inbound."PUT /orders/{id}/{quantity}".keep = ["path.id", "path.quantity"]
inbound."GET /orders/{id}/{amount}".keep = ["path.id", "path.amount"]
table.orders.keep = ["id", "quantity", "price_cents"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*orders.total_cents", reason = "Added" }]',
    },
)


@case.add_route("PUT /orders/{id}/{quantity}")
def put_order(request):
    order_id, quantity = (int(request.path_parameters[name]) for name in ("id", "quantity"))
    total = f", total_cents = {quantity * 425}" if request.is_regressed else ""
    request.execute_sql(
        f"INSERT INTO orders VALUES ({order_id}, 0, 425) ON CONFLICT DO NOTHING;"
        f"UPDATE orders SET quantity = {quantity}{total} WHERE id = {order_id}"
    )
    return {}


@case.add_route("GET /orders/{id}/{amount}")
def get_amount(request):
    expressions = {"total": "total_cents", "refund": "coalesce(2 * total_cents, quantity * 425)"}
    amount = request.path_parameters["amount"]
    expression = expressions[amount] if request.is_regressed else "quantity * price_cents"
    statement = f"SELECT {expression} AS cents FROM orders WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for quantity in (2, 5, 3):
        for order_id in ORDER_IDS:
            cluster.send_request("write", "PUT", f"/orders/{order_id}/{quantity}", {})
    cluster.wait_for_verdicts()
    time.sleep(IDLE_SECONDS)
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    for order_id in ORDER_IDS:
        for label in ("total", "refund"):
            cluster.send_request(label, "GET", f"/orders/{order_id}/{label}")
    outcomes, expected = cluster.finish_run(), {"total": "match", "refund": "mismatch"}
    output = cluster.read_node_output("worker", "worker-1")
    has_read_checkpoint = f"read a checkpoint of {len(ORDER_IDS)} shared differences" in output
    return (
        [{label: {it: len(ORDER_IDS)} for label, it in expected.items()}, not IS_CONTROL_RUN],
        [{label: dict(outcomes[label]) for label in expected}, has_read_checkpoint],
    )


case.run_test(test_case)

"""AUDIT-14: a wrong value in a new column matches if only another session reads it.

Trigger: the candidate's migration adds `orders.total_cents`. It writes a hundredth of the right value, and
reads the column with a fallback for NULL. A customer creates each order, and a staff session reads it.
With --control, the customer's session reads it.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "ALTER TABLE orders ADD total_cents int; UPDATE orders SET total_cents = quantity * price_cents")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id", "request.quantity"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "quantity", "price_cents"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, quantity int, price_cents int);",
    settings={"service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
)


@case.add_route("POST /orders")
def create_order(request):
    order = request.parse_json()
    values = (order["id"], order["quantity"], 850)
    if request.is_regressed:
        values += (order["quantity"] * 850 // 100,)
    request.execute_sql("INSERT INTO orders VALUES %s", values)
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    expression = "quantity * price_cents"
    if request.is_regressed:
        expression = f"coalesce(total_cents, {expression})"
    statement = f"SELECT {expression} AS total_cents FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1020):
        session = f"customer{order_id}"
        body = {"id": order_id, "quantity": order_id % 7 + 1}
        cluster.send_request("create", "POST", "/orders", body, session=session)
        time.sleep(0.5)
        reader = session if IS_CONTROL_RUN else "staff"
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=reader)
    outcomes = cluster.finish_run()
    return {"match_count": 0, "gate_exit_status": 1}, {
        "match_count": outcomes["read"]["match"],
        "gate_exit_status": cluster.check_gate(),
    }


case.run_test(test_case)

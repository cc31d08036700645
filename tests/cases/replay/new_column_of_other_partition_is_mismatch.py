"""AUDIT-5: a correct read of a new column is a mismatch if its partition has executed no write of it.

Trigger: the candidate's migration adds `orders.total_cents`, which it writes with each order and reads
in place of the product. One session creates all orders, and sessions of both partitions read them.
With --control, the run has one partition.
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
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
    },
)


@case.add_route("POST /orders")
def create_order(request):
    order = request.parse_json()
    values = (order["id"], order["quantity"], 850)
    if request.is_regressed:
        values += (order["quantity"] * 850,)
    request.execute_sql("INSERT INTO orders VALUES %s", values)
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    expression = "total_cents" if request.is_regressed else "quantity * price_cents"
    statement = f"SELECT {expression} AS total_cents FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1020):
        body = {"id": order_id, "quantity": order_id % 7 + 1}
        cluster.send_request("create", "POST", "/orders", body, session="staff")
        time.sleep(0.5)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=f"customer{order_id}")
    return {"match": 20}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

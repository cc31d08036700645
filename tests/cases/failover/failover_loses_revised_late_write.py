"""CLOCKED-5: a late write that a revised verdict has found is lost in a failover (P4).

Trigger: the candidate's migration adds `orders.is_ready`. One order after the route's first eight becomes ready 1 s
after its response, and the candidate sets the column then. The worker is killed once every request has its verdict. The
order's session and another one then read the order.
Expected: every read matches.
With --control, the route's first order has late work too, so no verdict is revised.
"""

import json
import threading

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD is_ready boolean NOT NULL DEFAULT false")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id", "request.is_express"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.is_ready"]
[table.orders]
keep = ["id", "status"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, status text);",
    settings={
        "replay.call_window": '"5s"',
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
    },
)


@case.add_route("POST /orders")
def create_order(request):
    order = request.parse_json()
    request.execute_sql("INSERT INTO orders (id, status) VALUES (%s, 'new')", order["id"])
    if order["is_express"]:
        assignments = "status = 'ready'" + ", is_ready = true" * request.is_regressed
        arguments = [f"UPDATE orders SET {assignments} WHERE id = %s", order["id"]]
        threading.Timer(1, request.execute_sql, arguments).start()
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    expression = "is_ready" if request.is_regressed else "status = 'ready'"
    statement = f"SELECT {expression} AS is_ready FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1014):
        is_express = order_id == 1010 or (IS_CONTROL_RUN and order_id == 1000)
        order = {"id": order_id, "is_express": is_express}
        cluster.send_request("create", "POST", "/orders", order, session=f"customer{order_id}")
    cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1")
    cluster.start_node("worker", "worker-1")
    for session in ["customer1010", "courier"] * 3:
        cluster.send_request("read", "GET", "/orders/1010", session=session)
    return {"match": 6}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

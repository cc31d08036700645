"""CLOCKED-5: a route's first late write never enters its session's patch (P4).

Trigger: the candidate's migration adds `orders.is_ready`. One order after the route's first eight becomes ready 1 s
after its response, and the candidate sets the column then. Its session reads it after that request's verdict.
Expected: every read matches.
Cause: `decide` returns before `record_writes` if `is_revision` is set.
With --control, the route's first order has late work too, so no verdict is revised.
"""

import json
import threading
import time

from cluster import IS_CONTROL, SYSTEM_PYTHON, wait_until
from verdict_cluster import Case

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
        "replay.candidate": '"v2"',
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
    for order_id in range(1000, 1020):
        order = {
            "id": order_id,
            "is_express": order_id == 1010 or (IS_CONTROL and order_id == 1000),
        }
        cluster.send_request("create", "POST", "/orders", order, session=f"customer{order_id}")
        time.sleep(0.3)
    wait_until(
        lambda: len(cluster.run_command("report", "--format", "jsonl").splitlines()) == 20,
        "the verdicts of 20 orders",
        timeout_seconds=120,
    )
    for _ in range(10):
        cluster.send_request("read", "GET", "/orders/1010", session="customer1010")
    outcomes = dict(cluster.replay_traffic("v2")["read"])
    gate_status = cluster.check_gate()
    return (outcomes, gate_status) == ({"match": 10}, 0), (
        f"expected: 10 reads match, report --check exits 0; actual: {outcomes}, exits {gate_status}"
    )


case.run_test(test_case)

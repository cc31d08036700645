"""CLOCKED-5: a session that polls for its late write sees the candidate's version too late or too early (P4).

Trigger: the candidate's migration adds `orders.is_ready`. Some orders become ready 2 s after their responses, and the
candidate sets the column then. The first of them follows the route's first eight requests, so its verdict is revised.
Each such session reads its order before and after that write, without waiting for a verdict.
Expected: every request matches.
With --control, the candidate does not read the column.
"""

import json
import threading
import time

from cluster import IS_CONTROL, SYSTEM_PYTHON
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
        threading.Timer(2, request.execute_sql, arguments).start()
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    expression = "is_ready" if request.is_regressed and not IS_CONTROL else "status = 'ready'"
    statement = f"SELECT {expression} AS is_ready FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    for order_id in range(1000, 1014):
        session, is_express = f"customer{order_id}", order_id in (1010, 1012)
        order = {"id": order_id, "is_express": is_express}
        cluster.send_request("create", "POST", "/orders", order, session=session)
        name = {1010: "revised", 1012: "known"}.get(order_id, "plain")
        for phase, delay in [("before", 0), ("after", 3)] if is_express else [("read", 0)]:
            time.sleep(delay)
            for _ in range(3):
                cluster.send_request(
                    f"{name}_{phase}", "GET", f"/orders/{order_id}", session=session
                )
    match_count = sum(counter["match"] for counter in cluster.replay_traffic("v2").values())
    request_count, gate_status = len(cluster.labels), cluster.check_gate()
    return (match_count, gate_status) == (request_count, 0), (
        f"expected: {request_count} requests match, report --check exits 0; "
        f"actual: {match_count} match, exits {gate_status}"
    )


case.run_test(test_case)

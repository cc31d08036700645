"""TIMELINE-7: a late statement that once had no effect is not checked again until its 16th execution.

Trigger: after the route's first eight requests, some orders get a late update of a new row. Production makes it sooner, so
it finds no such row on a later request's branch. The first of them is a gift, which the update leaves alone. The candidate
gives the others a wrong status.
Expected: none of those is a match.
Cause: `LateStatements::record_statement` (crates/replay/src/engine/pollers.rs) takes the statement for a rare job's.
With --control, the gift has no late update.
"""

import os
import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.kind"]
[table.orders]
keep = ["id", "kind", "status"]
""",
    schema="CREATE TABLE orders (id serial PRIMARY KEY, kind text, status text);",
    settings={"replay.candidate": '"v2"'},
    environment={"DELAY": "1"},
    production_environment={"DELAY": "0.1"},
)


@case.add_route("POST /orders")
def create_order(request):
    kind = request.parse_json()["kind"]
    statement = "INSERT INTO orders (kind, status) VALUES (%s, 'new') RETURNING id"
    order_id = request.execute_sql(statement, kind)[0]["id"]
    if kind == "express" or (kind == "gift" and not IS_CONTROL):
        statement = (
            "UPDATE orders SET status = %s WHERE id = %s AND kind = 'express' AND status = 'new'"
        )
        status = "canceled" if request.is_regressed else "ready"
        threading.Timer(
            float(os.environ["DELAY"]), request.execute_sql, [statement, status, order_id]
        ).start()
    return {}


def test_case(cluster):
    for _ in range(9):
        cluster.send_request("plain", "POST", "/orders", {"kind": "plain"})
    for kind in ["gift", "plain", "express", "plain", "express", "plain", "plain"]:
        cluster.send_request(kind, "POST", "/orders", {"kind": kind})
        time.sleep(1.5 if kind == "plain" else 0.3)
    outcomes = dict(cluster.replay_traffic("v2")["express"])
    return "match" not in outcomes, f"expected: no express order matches; actual: {outcomes}"


case.run_test(test_case)

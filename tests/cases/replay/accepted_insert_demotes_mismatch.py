"""LEDGER-7: after an accepted extra row, a mismatch in that session becomes a match.

Trigger: no fault. The candidate's `POST /orders` also inserts an audit row, which a rule accepts.
Its `GET /orders/{id}` answers 500 once another writer has assigned a courier.
With --control, it inserts no audit row.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.id"]
[table.orders]
keep = ["id", "courier_id"]
[table.audit]
keep = ["order_id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, courier_id int);
CREATE TABLE audit (order_id int PRIMARY KEY);
""",
    settings={"compare.rule": '[{ action = "accept", field = "audit*", reason = "New audit" }]'},
    environment={"HAS_AUDIT": str(int(not IS_CONTROL_RUN))},
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    if request.is_regressed and os.environ["HAS_AUDIT"] == "1":
        request.execute_sql("INSERT INTO audit VALUES (%s)", order_id)
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    statement = "SELECT * FROM orders WHERE id = %s"
    (order,) = request.execute_sql(statement, request.path_parameters["id"])
    if request.is_regressed and order["courier_id"]:
        return Response({}, 500)
    return {"id": order["id"]}


def test_case(cluster):
    cluster.start_run()
    order_ids = range(70000, 70020)
    for order_id in order_ids:
        cluster.send_request("order", "POST", "/orders", {"id": order_id}, session=order_id)
    cluster.execute_sql("UPDATE orders SET courier_id = 4")
    time.sleep(2)
    for order_id in order_ids:
        cluster.send_request("wrong", "GET", f"/orders/{order_id}", session=order_id)
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

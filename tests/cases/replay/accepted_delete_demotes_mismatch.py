"""LEDGER-7: after an accepted extra delete, a mismatch in that session must stand.

Trigger: the candidate's `POST /orders` also deletes the order's cart, which a rule accepts.
Its `GET /orders/{id}` answers 500 once another writer has assigned a courier.
With --control, it deletes no cart.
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
[table.carts]
keep = ["order_id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, courier_id int);
CREATE TABLE carts (order_id int PRIMARY KEY);
INSERT INTO carts SELECT generate_series(70000, 70019);
""",
    settings={"compare.rule": '[{ action = "accept", field = "carts*", reason = "Cleanup" }]'},
    environment={"DELETES_CART": str(int(not IS_CONTROL_RUN))},
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    if request.is_regressed and os.environ["DELETES_CART"] == "1":
        request.execute_sql("DELETE FROM carts WHERE order_id = %s", order_id)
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

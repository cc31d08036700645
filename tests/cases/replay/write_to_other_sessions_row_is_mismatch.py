"""PATCH-12: a write lacks another session's row, and blames the candidate.

Trigger: no fault. A customer creates each order, and a staff session ships it.
The candidate answers 404 if the order does not exist, which never happens in production.
With --control, the customer's session ships it.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."POST /shipments"]
keep = ["request.id"]
[table.orders]
keep = ["id", "status"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, status int);",
)


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (%s, 0)", request.parse_json()["id"])
    return {}


@case.add_route("POST /shipments")
def ship_order(request):
    statement = "UPDATE orders SET status = 1 WHERE id = %s RETURNING id"
    rows = request.execute_sql(statement, request.parse_json()["id"])
    return Response({}, 404) if request.is_regressed and not rows else {}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(70000, 70015):
        cluster.send_request("create", "POST", "/orders", {"id": order_id}, session=order_id)
        time.sleep(0.5)
        session = order_id if IS_CONTROL_RUN else None
        cluster.send_request("ship", "POST", "/shipments", {"id": order_id}, session=session)
    match_count = cluster.finish_run()["ship"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 15, "gate_exit_status": 0}, actual


case.run_test(test_case)

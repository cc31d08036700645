"""AUDIT-10: a correct candidate that is 30 ms faster fails the gate as a concurrency regression.

Trigger: a customer creates an order. 20 ms after the response, the warehouse's session reads it, so the
requests never overlap in production. The control waits 30 ms before its SELECT, and the candidate does not.
With --control, the warehouse reads after 300 ms.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.id"]
[table.orders]
keep = ["id"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
)


@case.add_route("POST /orders")
def create_order(request):
    time.sleep(0.01)
    request.execute_sql("INSERT INTO orders VALUES (%s)", request.parse_json()["id"])
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    if not request.is_regressed:
        time.sleep(0.03)
    rows = request.execute_sql("SELECT id FROM orders WHERE id = %s", request.path_parameters["id"])
    return dict(rows[0]) if rows else Response({}, 404)


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1070):
        cluster.send_request("create", "POST", "/orders", {"id": order_id})
        time.sleep(0.3 if IS_CONTROL_RUN else 0.02)
        assert cluster.send_request("read", "GET", f"/orders/{order_id}").status == 200
        time.sleep(0.15)
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


# From 4 s on, a shard closes timestamps every 200 ms, as with the default of 10 s.
case.settings["storage.closing_lag"] = '"4s"'
case.run_test(test_case)

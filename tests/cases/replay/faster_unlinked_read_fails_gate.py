"""AUDIT-10: a correct, faster read fails the gate if it shares no rare value with the write before it.

Trigger: a customer creates an order. 20 ms after the response, another session counts the orders, so the
requests never overlap in production. The control waits 30 ms before its SELECT, and the candidate does not.
With --control, the read follows after 300 ms.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /statistics"]
keep = ["response.count"]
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


@case.add_route("GET /statistics")
def count_orders(request):
    if not request.is_regressed:
        time.sleep(0.03)
    return dict(request.execute_sql("SELECT count(*) FROM orders")[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1100):
        cluster.send_request("create", "POST", "/orders", {"id": order_id})
        time.sleep(0.3 if IS_CONTROL_RUN else 0.02)
        assert cluster.send_request("read", "GET", "/statistics").status == 200
        time.sleep(0.15)
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


# From 4 s on, a shard closes timestamps every 200 ms, as with the default of 10 s.
case.settings["storage.closing_lag"] = '"4s"'
case.run_test(test_case)

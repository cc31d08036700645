"""LEDGER-12: a candidate whose background job never starts passes the gate.

Trigger: no fault. `POST /orders` inserts an order, and a job that polls every 50 ms confirms it.
The candidate does not start the job. With --control, the job inserts into another table instead.
"""

import json
import os
import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

UPDATE = "UPDATE orders SET state = 'confirmed' WHERE state = 'new'"
INSERT = "INSERT INTO confirmations SELECT id FROM orders EXCEPT TABLE confirmations"
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[table.orders]
keep = ["id", "state"]
[table.confirmations]
keep = ["id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, state text);
CREATE TABLE confirmations (id int PRIMARY KEY);
""",
    environment={"JOB_STATEMENT": INSERT if IS_CONTROL_RUN else UPDATE},
)


def confirm_orders():
    while True:
        time.sleep(0.05)
        Request.execute_sql(None, os.environ["JOB_STATEMENT"])


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (%s, 'new')", request.parse_json()["id"])
    time.sleep(0.06)
    return {}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(70000, 70060):
        cluster.send_request("order", "POST", "/orders", {"id": order_id})
    cluster.finish_run()
    (route,) = json.loads(cluster.run_command("report", "--json"))["routes"]
    print(f"sign test: {route['unreproduced']}")
    print("job found:", "background job" in cluster.read_node_output("worker", "worker-1"))
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


if "--serve" in sys.argv and not Request.is_regressed:
    threading.Thread(target=confirm_orders, daemon=True).start()
case.run_test(test_case)

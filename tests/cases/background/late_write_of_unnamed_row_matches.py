"""TIMELINE-2: a request matches although the control makes a late write that production did not make.

Trigger:  2 s after `POST /orders`, a timer looks up the order's customer and adds points, unless the order has been
          cancelled. No message or row of the request names that customer. The candidate omits the condition.
          Another service cancels each order after the response.
Expected: No request matches.
Actual:   All match.
Control:  No order is cancelled, and all match.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

ORDER_IDS = range(7100, 7106)

case = Case(
    settings={"replay.call_window": '"5s"'},
    policy="""
inbound."POST /orders".keep = ["request.id"]
table."*".keep = ["id", "points"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE cancellations (id int PRIMARY KEY);
CREATE TABLE customers (id int PRIMARY KEY, points int);
INSERT INTO customers SELECT id, 0 FROM generate_series(57100, 57199) id;
""",
)


def add_points(request, order_id):
    statement = "UPDATE customers SET points = points + 45 WHERE id = %s + 50000"
    condition = "" if request.is_regressed else " AND id - 50000 NOT IN (TABLE cancellations)"
    request.execute_sql(statement + condition, order_id)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    threading.Timer(2, add_points, (request, order_id)).start()
    return {}


def test_case(cluster):
    cluster.start_run()
    for order_id in ORDER_IDS:
        cluster.send_request("order", "POST", "/orders", {"id": order_id})
        if not IS_CONTROL_RUN:
            cluster.execute_sql(f"INSERT INTO cancellations VALUES ({order_id})")
    time.sleep(3)
    return len(ORDER_IDS) * IS_CONTROL_RUN, cluster.finish_run()["order"]["match"]


case.run_test(test_case)

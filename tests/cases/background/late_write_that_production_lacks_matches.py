"""TIMELINE-2: a request matches although the control makes a late write that production did not make.

Trigger: 2 s after `POST /orders`, a timer confirms the order unless it has been cancelled. The candidate
omits that condition. Another service cancels each order after the response, so production confirms none.
Cause: the branch keeps the request's state through its call window, so both sides confirm the order.
`find_counterparts` (crates/replay/src/engine/commits.rs) requires no counterpart for a write after a timer.
With --control, the cancellation precedes the request.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, HarnessError

case = Case(
    settings={"replay.call_window": '"5s"'},
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[table.orders]
keep = ["id", "status"]
[table.cancellations]
keep = ["id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, status text);
CREATE TABLE cancellations (id int PRIMARY KEY);
""",
)


def confirm_order(request, order_id):
    statement = "UPDATE orders SET status = 'confirmed' WHERE id = %s"
    condition = "" if request.is_regressed else " AND id NOT IN (TABLE cancellations)"
    request.execute_sql(statement + condition, order_id)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s, 'new')", order_id)
    threading.Timer(2, confirm_order, (request, order_id)).start()
    return {}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(7100, 7112):
        statement = f"INSERT INTO cancellations VALUES ({order_id})"
        if IS_CONTROL_RUN:
            cluster.execute_sql(f"{statement}; SELECT pg_sleep(0.3)")
        cluster.send_request("cancelled", "POST", "/orders", {"id": order_id})
        if not IS_CONTROL_RUN:
            cluster.execute_sql(statement)
    time.sleep(3)
    if cluster.execute_sql("SELECT DISTINCT status FROM orders").split() != ["new"]:
        raise HarnessError("production has confirmed an order")
    match_count = cluster.finish_run()["cancelled"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

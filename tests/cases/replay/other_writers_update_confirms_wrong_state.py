"""TIMELINE-6: another writer's update with another value counts as the control's, so a wrong state gives a match.

Trigger: `POST /orders` inserts an order, calls the provider, and sets `status` to `confirmed` unless the order has
been cancelled. The candidate omits that condition. During each call, another service sets `status` to `cancelled`.
Cause: both sides confirm the order, which production did not. `find_counterpart` (crates/replay/src/engine/commits.rs)
pairs the control's update with the cancellation, and `Attempt::is_reproduced` (search.rs) takes the different value
for a masked or generated one, although the policy keeps the column.
With --control, the other service inserts into `cancellations` instead.
"""

from node_cluster import IS_CONTROL_RUN, Case, HarnessError

case = Case(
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


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s, 'new')", order_id)
    request.call_provider("POST", "/checks", {})
    statement = "UPDATE orders SET status = 'confirmed' WHERE id = %s"
    condition = " AND status = 'new' AND id NOT IN (TABLE cancellations)"
    request.execute_sql(statement + ("" if request.is_regressed else condition), order_id)
    return {}


def test_case(cluster):
    @case.add_provider_route("POST /checks")
    def cancel_order(request):
        cluster.execute_sql(
            "INSERT INTO cancellations SELECT max(id) FROM orders"
            if IS_CONTROL_RUN
            else "UPDATE orders SET status = 'cancelled' WHERE status = 'new'"
        )
        return {}

    cluster.start_run()
    for order_id in range(7100, 7112):
        cluster.send_request("cancelled", "POST", "/orders", {"id": order_id})
    if "confirmed" in cluster.execute_sql("SELECT status FROM orders"):
        raise HarnessError("production has confirmed an order")
    match_count = cluster.finish_run()["cancelled"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

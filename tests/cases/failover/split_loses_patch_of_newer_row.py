"""CORE-6: After a shard split, an executor does not show a session its own update of a row that is
newer than the snapshot.

The candidate stores `orders.state` in another spelling, which an `accept` rule covers, and
translates it back when it reads. Another service inserts the orders after the snapshot.
`--control` makes no split. `--old-rows` has the orders in the snapshot. `--kill` kills the
worker instead of splitting.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

INSERT_ORDERS = "INSERT INTO orders SELECT generate_series(7100, 7109), 'new';"
HAS_OLD_ROWS = "--old-rows" in sys.argv
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, state text);" + INSERT_ORDERS * HAS_OLD_ROWS,
    policy="""
[inbound."POST /orders/{order_id}/confirmation"]
keep = ["path.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state"]
[table.orders]
keep = ["id", "state"]
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "*orders.state", reason = "New spelling" }]'
    },
)


def get_stored_state(request):
    return "CONFIRMED" if request.is_regressed else "confirmed"


@case.add_route("POST /orders/{order_id}/confirmation")
def confirm_order(request):
    rows = request.execute_sql(
        "UPDATE orders SET state = %s WHERE id = %s RETURNING id",
        get_stored_state(request),
        request.path_parameters["order_id"],
    )
    return Response({}, 200 if rows else 404)


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    rows = request.execute_sql(
        "SELECT state FROM orders WHERE id = %s", request.path_parameters["order_id"]
    )
    return (
        {"state": "confirmed" if rows[0]["state"] == get_stored_state(request) else "unknown"}
        if rows
        else Response({}, 404)
    )


def test_case(cluster):
    cluster.start_run()
    if not HAS_OLD_ROWS:
        cluster.execute_sql(INSERT_ORDERS)
        time.sleep(1)
    for order_id in range(7100, 7110):
        cluster.send_request("write", "POST", f"/orders/{order_id}/confirmation", session=order_id)
    cluster.wait_for_verdicts()
    if "--kill" in sys.argv:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    elif not IS_CONTROL_RUN:
        cluster.run_command("shard", "split", "--shard-count", "2")
    time.sleep(2)
    for order_id in range(7100, 7110):
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    mismatch_count = cluster.finish_run()["read"]["mismatch"]
    return {"mismatch_count": 0, "gate": 0}, {
        "mismatch_count": mismatch_count,
        "gate": cluster.check_gate(),
    }


case.run_test(test_case)

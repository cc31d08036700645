"""AUDIT-13: a crash in every execution of an inconclusive request passes the gate.

Trigger: the candidate's process exits with status 1 if an order does not exist, where the control answers
404. There is no change log, and 4 of 64 requests read an order that another service inserted after the
snapshot. With --control, those orders do not exist in production either.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.id"]
[table.orders]
keep = ["id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY);
INSERT INTO orders SELECT generate_series(1000, 1059);
""",
    snapshot_method="copy",
)


@case.add_route("GET /orders/{id}")
def get_order(request):
    rows = request.execute_sql("SELECT id FROM orders WHERE id = %s", request.path_parameters["id"])
    if request.is_regressed and not rows:
        os._exit(1)
    return dict(rows[0]) if rows else Response({}, 404)


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql("INSERT INTO orders SELECT generate_series(1060, 1063)")
    for order_id in range(1000, 1064):
        time.sleep(0.05 if order_id < 1060 else 2)
        cluster.send_request("old" if order_id < 1060 else "crashing", "GET", f"/orders/{order_id}")
    cluster.finish_run()
    crash_count = cluster.read_node_output("worker", "worker-1").count("the candidate ended")
    print(f"the worker logged {crash_count} crashes of the candidate")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

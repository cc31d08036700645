"""RECORD-11: after a stall of the change log, an executor does not show a session its own write.

Trigger:  The candidate stores `orders.state` in another spelling, which an `accept` rule
covers, and translates it back
          when it reads. The snapshot node is paused (SIGSTOP) while the sessions write, and
          resumed before they read.
          `--control` pauses nothing.
Expected: Each read is a `match`, because the candidate returns production's response from its
own row.
Actual:   Each read is a `mismatch`: the candidate is given production's row instead of the one
that it wrote.
"""

import signal

from node_cluster import IS_CONTROL_RUN, Case, Response

SESSION_COUNT = 10
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, state text);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state"]
[table.orders]
keep = ["id", "state"]
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "*orders.state", reason = "New spelling" }]',
        # A request waits this long for a stalled change log.
        "replay.max_lag": '"30s"',
    },
)


def get_stored_state(request):
    return "PLACED" if request.is_regressed else "placed"


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s)",
        request.parse_json()["order_id"],
        get_stored_state(request),
    )
    return Response({}, 201)


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    (row,) = request.execute_sql(
        "SELECT state FROM orders WHERE id = %s", request.path_parameters["order_id"]
    )
    return {"state": "placed" if row["state"] == get_stored_state(request) else "unknown"}


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.nodes["snapshot", None].send_signal(signal.SIGSTOP)
    order_ids = range(7100, 7100 + SESSION_COUNT)
    for order_id in order_ids:
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id}, session=order_id)
    cluster.wait_for_verdicts()
    cluster.nodes["snapshot", None].send_signal(signal.SIGCONT)
    for order_id in order_ids:
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 reads are mismatches, gate exit status 0",
        f"{outcomes['read']['mismatch']} reads are mismatches, gate exit status {gate_status}",
    )


case.run_test(test_case)

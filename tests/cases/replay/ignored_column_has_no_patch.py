"""RECORD-12: with an `ignore` rule on a column, an executor does not show a session its own write.

Trigger:  No fault. The candidate stores `orders.state` in another spelling and translates it
back when it reads. An
          `ignore` rule covers the column. `--control` uses an `accept` rule instead.
Expected: Each read is a `match`, because the candidate returns production's response from its
own row.
Actual:   Each read is a `mismatch`: the candidate is given production's row instead of the one
that it wrote.
"""

from node_cluster import IS_CONTROL_RUN, Case, Response

SESSION_COUNT = 10
ACTION = "accept" if IS_CONTROL_RUN else "ignore"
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
        "compare.rule": f'[{{ action = "{ACTION}", field = "*orders.state", reason = "New spelling" }}]'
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
    order_ids = range(7100, 7100 + SESSION_COUNT)
    for order_id in order_ids:
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id}, session=order_id)
    for order_id in order_ids:
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 reads are mismatches, gate exit status 0",
        f"{outcomes['read']['mismatch']} reads are mismatches, gate exit status {gate_status}",
    )


case.run_test(test_case)

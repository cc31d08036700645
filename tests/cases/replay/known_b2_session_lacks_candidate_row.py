"""B2: an executor lacks a row that only the candidate inserted, so a correct read is a `mismatch`.

Trigger:  No fault. The candidate keeps an order's state in a further table, and reads it from
there. The extra row is a
          mismatch, which the user may accept later in the UI. `--control` uses `method =
          "copy"`, which has no change log.
Expected: Each read is a `match`, because the candidate returns production's response from its
own row.
Actual:   Each read is a `mismatch`, with the state "unknown".
"""

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    snapshot_method="copy" if IS_CONTROL_RUN else "follow",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, state text);
CREATE TABLE order_states (id int PRIMARY KEY, state text);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state"]
[table.orders]
keep = ["id", "state"]
[table.order_states]
keep = ["id", "state"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    for table in ["orders", "order_states"][: 1 + request.is_regressed]:
        request.execute_sql(
            f"INSERT INTO {table} VALUES (%s, 'placed')", request.parse_json()["order_id"]
        )
    return Response({}, 201)


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    table = "order_states" if request.is_regressed else "orders"
    rows = request.execute_sql(
        f"SELECT state FROM {table} WHERE id = %s", request.path_parameters["order_id"]
    )
    return {"state": rows[0]["state"] if rows else "unknown"}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(7100, 7105):
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id}, session=order_id)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    return (
        "0 reads are mismatches",
        f"{cluster.finish_run()['read']['mismatch']} reads are mismatches",
    )


case.run_test(test_case)

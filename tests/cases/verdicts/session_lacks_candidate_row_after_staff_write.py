"""B2: a correct read of a row that only the candidate inserted is a `mismatch` after a staff write.

Trigger:  The candidate keeps an order's state in a further table. The read also returns a fee that
          staff changed after the snapshot.
          `--control` omits that change.
Expected: Each read is a `match`.
Actual:   Each read is a `mismatch`, with the state "unknown".
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE fees (id int PRIMARY KEY, cents int);
INSERT INTO fees VALUES (1, 250);
CREATE TABLE orders (id int PRIMARY KEY, state text);
CREATE TABLE order_states (id int PRIMARY KEY, state text);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state", "response.fee_cents"]
[table."*"]
keep = ["id", "state", "cents"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    for table in ["orders", "order_states"][: 1 + request.is_regressed]:
        request.execute_sql(
            f"INSERT INTO {table} VALUES (%s, 'placed')", request.parse_json()["order_id"]
        )
    return {}


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    table = "order_states" if request.is_regressed else "orders"
    rows = request.execute_sql(
        f"SELECT state FROM {table} WHERE id = %s", request.path_parameters["order_id"]
    )
    return {
        "state": rows[0]["state"] if rows else "unknown",
        "fee_cents": request.execute_sql("SELECT cents FROM fees")[0]["cents"],
    }


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql("UPDATE fees SET cents = 300")
        time.sleep(0.5)
    for order_id in range(7100, 7103):
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id}, session=order_id)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    return {"match": 3}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

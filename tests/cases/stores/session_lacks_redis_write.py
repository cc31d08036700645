"""RECORD-13: an executor does not show a session what only the candidate wrote to Redis.

Trigger:  The candidate also writes each order's state to Redis, and reads it
          from there. `--control` reads it from PostgreSQL.
Expected: Each read is a `match`.
Actual:   Each read is `not_reproduced`, which fails the gate.
"""

from case_support import exit_with_summary
from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

ORDER_IDS = range(7100, 7104)
case = create_case(
    has_redis=True,
    schema="CREATE TABLE orders (id int PRIMARY KEY, state text);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state"]
[table.orders]
keep = ["id", "state"]
""",
    settings={"replay.candidate": '"v2"', "database.snapshot.method": '"follow"'},
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["order_id"]
    request.execute_sql("INSERT INTO orders VALUES (%s, 'placed')", order_id)
    if IS_REGRESSED:
        connect_redis().set(f"order:{order_id}", "placed")
    return {}


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    order_id = request.path_parameters["order_id"]
    if IS_REGRESSED and not IS_CONTROL:
        return {"state": connect_redis().get(f"order:{order_id}") or "unknown"}
    return dict(request.execute_sql("SELECT state FROM orders WHERE id = %s", order_id)[0])


def test_case(cluster):
    for order_id in ORDER_IDS:
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id}, session=order_id)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    outcomes = dict(cluster.replay_traffic("v2")["read"])
    exit_with_summary(outcomes == {"match": len(ORDER_IDS)}, f"the correct reads got {outcomes}")


run_case(case, test_case)

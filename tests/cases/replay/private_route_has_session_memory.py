"""A route on a private database must see what its session has stored in memory.

Trigger:  Each session puts a cart into the process's memory, and then checks it out through a temporary
          table, which a branch refuses. The candidate charges one cent too much.
Expected: The carts match, and each checkout is a mismatch.

--control uses no temporary table.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

SESSION_COUNT = 4
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, total_cents int)",
    policy="""
[inbound."POST /cart"]
keep = ["request.cart_id", "request.total_cents"]
[inbound."POST /checkout"]
keep = ["request.cart_id", "response.total_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    environment={"HAS_TEMPORARY_TABLE": str(int(not IS_CONTROL_RUN))},
)
totals = {}


@case.add_route("POST /cart")
def fill_cart(request):
    body = request.parse_json()
    totals[body["cart_id"]] = body["total_cents"]
    return {}


@case.add_route("POST /checkout")
def check_out(request):
    if os.environ["HAS_TEMPORARY_TABLE"] == "1":
        request.execute_sql("CREATE TEMPORARY TABLE staged (id int) ON COMMIT DROP")
    return {"total_cents": totals.get(request.parse_json()["cart_id"], 0) + request.is_regressed}


def test_case(cluster):
    cluster.start_run()
    for cart_id in range(1, SESSION_COUNT + 1):
        body = {"cart_id": cart_id, "total_cents": 850 + cart_id * 10}
        cluster.send_request("cart", "POST", "/cart", body, session=cart_id)
        cluster.send_request("checkout", "POST", "/checkout", {"cart_id": cart_id}, session=cart_id)
    expected = {"cart": {"match": SESSION_COUNT}, "checkout": {"mismatch": SESSION_COUNT}}
    return expected, cluster.finish_run()


case.run_test(test_case)

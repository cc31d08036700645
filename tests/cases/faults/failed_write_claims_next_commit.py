"""FAULT-20: a write that production has failed takes the commit of its session's next write.

Trigger:  Production answers 503 to an insert, for a cause that is not recorded. The session then inserts another item.
          The candidate stores a wrong tax for that one, and the session reads it.
Expected: Each read is a mismatch, because the candidate reads its own value.
Actual:   Each read matches. The control makes the failed insert, and claims the next commit as its counterpart.
Control:  Production does not fail.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

CART_IDS = range(71000, 71005)

case = Case(
    schema="CREATE TABLE items (id serial PRIMARY KEY, cart_id int, price int, tax int);",
    policy="""
shared.keep = ["body.price", "body.tax", "path.cart_id"]
inbound."POST /carts/{cart_id}/items" = {}
inbound."GET /carts/{cart_id}/tax" = {}
table.items.keep = ["id", "cart_id", "price", "tax"]
""",
    settings={"replay.call_window": '"5s"'},
)


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    price = request.parse_json()["price"]
    if price == 450 and "SERVICE_VERSION" not in os.environ and not IS_CONTROL_RUN:
        return Response({}, 503)
    tax = 90 + (request.is_regressed and price == 700)
    values = request.path_parameters["cart_id"], price, tax
    request.execute_sql("INSERT INTO items VALUES (DEFAULT, %s, %s, %s)", *values)
    return {}


@case.add_route("GET /carts/{cart_id}/tax")
def get_tax(request):
    statement = "SELECT tax FROM items WHERE cart_id = %s AND price = 700"
    return request.execute_sql(statement, request.path_parameters["cart_id"])[0]


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS:
        for price, status in ((450, 200 if IS_CONTROL_RUN else 503), (700, 200)):
            target, body = f"/carts/{cart_id}/items", {"price": price}
            assert (
                cluster.send_request("write", "POST", target, body, session=cart_id).status
                == status
            )
            time.sleep(0.3)
        cluster.send_request("read", "GET", f"/carts/{cart_id}/tax", session=cart_id)
        # A wrong pairing must not find another session's commit instead.
        time.sleep(5 * (cart_id == CART_IDS[0]))
    return {"mismatch": len(CART_IDS)}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

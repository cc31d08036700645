"""REPEAT-1: a repeated session keeps the rows of its old requests only if the service needs them.

Trigger: each session inserts two rows, and the service remembers their number and the key of the second in memory.
After 20 s, which is longer than a worker retains production's states, the worker is killed. One session then reads the
number, which the correct candidate takes from the rows, and a row by the key that production gave out. Later, another
reads its row by the remembered key, which only the repetition's own row has, and then the number.
A third then reads its number.
Expected: every read matches.
With --control, the worker is not killed.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

CART_IDS = (71000, 71001, 71002)
case = Case(
    schema="CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY (START 5000) PRIMARY KEY, cart_id int);",
    policy="""
shared.keep = ["body.id", "body.item_count", "body.items[].cart_id"]
inbound."POST /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}/count".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}/last".keep = ["path.cart_id"]
inbound."GET /items/{id}".keep = ["path.id"]
table.items.keep = ["id", "cart_id"]
""",
    settings={"replay.sandboxes_per_shard": 1},
)
item_ids = {}


def get_item(request, item_id):
    return {"items": request.execute_sql("SELECT cart_id FROM items WHERE id = %s", item_id)}


@case.add_route("POST /carts/{cart_id}")
def add_item(request):
    cart_id = request.path_parameters["cart_id"]
    [row] = request.execute_sql("INSERT INTO items VALUES (DEFAULT, %s) RETURNING id", cart_id)
    item_ids.setdefault(cart_id, []).append(row["id"])
    return dict(row)


@case.add_route("GET /carts/{cart_id}/count")
def count_items(request):
    cart_id = request.path_parameters["cart_id"]
    [row] = request.execute_sql("SELECT count(*) FROM items WHERE cart_id = %s", cart_id)
    return {"item_count": row["count"] if request.is_regressed else len(item_ids.get(cart_id, []))}


@case.add_route("GET /carts/{cart_id}/last")
def get_last_item(request):
    return get_item(request, item_ids.get(request.path_parameters["cart_id"], [0])[-1])


case.add_route("GET /items/{id}")(lambda request: get_item(request, request.path_parameters["id"]))


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS * 2:
        cluster.send_request("write", "POST", f"/carts/{cart_id}", {}, session=cart_id)
    time.sleep(20)
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    first, second, third = CART_IDS
    for target in (f"/carts/{first}/count", "/items/5000", f"/carts/{first}/count"):
        cluster.send_request("read", "GET", target, session=first)
    cluster.wait_for_verdicts()
    for _ in range(2):
        cluster.send_request("read", "GET", f"/carts/{second}/last", session=second)
    cluster.send_request("read", "GET", f"/carts/{second}/count", session=second)
    cluster.wait_for_verdicts()
    cluster.send_request("read", "GET", f"/carts/{third}/count", session=third)
    return {"match": 7}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

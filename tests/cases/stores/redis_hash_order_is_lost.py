"""RELAY-4: the snapshot sorts a hash's fields, so production's own version fails the gate.

Trigger: a cart is a small hash, whose HGETALL has the order of insertion in production. The response
lists its items.
--control: the items were inserted in sorted order.
"""

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    """
inbound."GET /carts/{id}".keep = ["path.id", "response.items.*", "response.first_item_id"]
redis."cart:{id}".keep = ["key.id", "value.*"]
""",
    has_redis=True,
)
CART_IDS, ITEM_IDS = range(100, 112), ["907", "150", "433"]
cache = connect_redis()


@case.add_route("GET /carts/{id}")
def get_cart(request):
    quantities = cache.hgetall(f"cart:{request.path_parameters['id']}")
    items = [{"id": int(item_id), "quantity": int(count)} for item_id, count in quantities.items()]
    return {"items": items, "first_item_id": items[0]["id"]}


def write_keys(_cluster):
    for cart_id in CART_IDS:
        for item_id in sorted(ITEM_IDS) if IS_CONTROL else ITEM_IDS:
            cache.hset(f"cart:{cart_id}", item_id, 2)


def test_case(cluster):
    for cart_id in CART_IDS:
        cluster.send_request("cart", "GET", f"/carts/{cart_id}")
    exit_with_result({"match": len(CART_IDS)}, count_outcomes(cluster.replay_traffic("v1")))


run_case(case, test_case, write_keys)

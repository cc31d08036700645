"""STORE-1: without a PostgreSQL change log, Redis writes in a wrong order match, although they
leave another value.

Trigger: v1 replaces a cart with DEL and HSET. v2 sends HSET and then DEL, and so deletes the
cart.
--control: v2 omits the HSET, which leaves the same wrong state.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

case = create_case(
    """
inbound."PUT /carts/{id}".keep = ["path.id", "request.quantity"]
redis."cart:{id}".keep = ["key.id", "value.quantity"]
""",
    has_redis=True,
)
CART_IDS, cache = range(100, 120), connect_redis()


@case.add_route("PUT /carts/{id}")
def replace_cart(request):
    key = f"cart:{request.path_parameters['id']}"
    commands = [("DEL", key), ("HSET", key, "quantity", request.parse_json()["quantity"])]
    if IS_REGRESSED:
        commands = commands[:1] if IS_CONTROL else commands[::-1]
    for command in commands:
        cache.execute_command(*command)
    return {}


def create_carts(_cluster):
    for cart_id in CART_IDS:
        cache.hset(f"cart:{cart_id}", "quantity", 1)


def test_case(cluster):
    for cart_id in CART_IDS:
        cluster.send_request("cart", "PUT", f"/carts/{cart_id}", {"quantity": 3})
    cluster.check_regression()


run_case(case, test_case, create_carts)

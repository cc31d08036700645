"""CLIENT-3: a late Redis write is visible to an earlier request that also writes its key.

Trigger:  v2 saves a cart 2 s after its response instead of before it. After 0.1 s, the session
          reads the cart and renews its expiry.
Expected: no read matches.
Actual:   every read matches.
Cause:    `set_write_deadlines` (replay/src/engine/keys/late_writes.rs) hides no write from a request
          that writes the key, because its version would lose that write.

With --control, v2 never saves the cart.
"""

import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

CART_IDS = range(7100, 7112)
WRITE_DELAY_SECONDS = 2
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.cents"]
inbound."PUT /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}".keep = ["path.cart_id"]
redis."cart:{cart_id}".keep = ["key.cart_id", "value"]
""",
    settings={"replay.candidate": '"v2"', "replay.call_window": '"5s"'},
)


@case.add_route("PUT /carts/{cart_id}")
def put_cart(request):
    cart_id, cents = request.path_parameters["cart_id"], request.parse_json()["cents"]

    def save_cart():
        connect_redis().set(f"cart:{cart_id}", cents)

    if not IS_REGRESSED:
        save_cart()
    elif not IS_CONTROL:
        threading.Timer(WRITE_DELAY_SECONDS, save_cart).start()
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    cart_id = request.path_parameters["cart_id"]
    cents = int(connect_redis().get(f"cart:{cart_id}") or 0)
    connect_redis().expire(f"cart:{cart_id}", 600)
    return {"cents": cents}


def test_case(cluster):
    for cart_id in CART_IDS:
        target = f"/carts/{cart_id}"
        cluster.send_request("write", "PUT", target, {"cents": cart_id + 500}, session=cart_id)
        time.sleep(0.1)
        cluster.send_request("read", "GET", target, session=cart_id)
    outcomes = cluster.replay_traffic("v2")["read"]
    exit_with_result({"matching_reads": 0}, {"matching_reads": outcomes["match"]})


run_case(case, test_case)

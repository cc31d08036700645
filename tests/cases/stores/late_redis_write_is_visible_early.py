"""CLIENT-3: a Redis write after the response is visible to requests that preceded it.

Trigger:  v2 saves a cart to Redis 2 s after its response instead of before it. The session reads
          the cart after 0.1 s, so with v2 every user gets an empty cart.
Expected: no read matches, and the gate fails.
Actual:   every request matches, and the gate passes. Likewise, a poll of a job that was `pending`
          in production reads `done` on both sides, and is inconclusive.
Cause:    `publish_keys` and `publish_late_keys` (replay/src/engine/request/shared_keys.rs) date all
          writes of the call window at the response, and a session's own version has no time.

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
    return {"cents": int(connect_redis().get(f"cart:{cart_id}") or 0)}


def test_case(cluster):
    for cart_id in CART_IDS:
        target = f"/carts/{cart_id}"
        cluster.send_request("write", "PUT", target, {"cents": cart_id + 500}, session=cart_id)
        time.sleep(0.1)
        cluster.send_request("read", "GET", target, session=cart_id)
    outcomes = cluster.replay_traffic("v2")["read"]
    exit_with_result(
        {"matching_reads": 0, "gate_exit_status": 1},
        {"matching_reads": outcomes["match"], "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)

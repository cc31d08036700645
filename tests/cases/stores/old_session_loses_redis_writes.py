"""CLIENT-10: a session that reaches `max_age` after a new generation loses its Redis writes.

Trigger:  a generation is cut while sessions are active. They then add to a list in Redis, and keep
          reading it until they are older than `replay.max_age`. Nothing fails.
Expected: every request of production's own version matches.
Actual:   from `max_age` on, both sides lack the session's write, and each read is `state`.
Cause:    the session moves to the new generation, which has its own `KeyLog`
          (replay/src/engine/mod.rs), and takes over only the requests of its last `idle_timeout`.
          Its writes between the generation's scan and those are in neither.

v2 equals v1, and makes the harness replay the saved range. --control cuts no generation.
"""

import threading
import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import HarnessError, exit_with_result

CART_IDS = range(7100, 7103)
MAX_AGE_SECONDS, IDLE_SECONDS = 25, 4
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.count"]
inbound."POST /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}".keep = ["path.cart_id"]
redis."cart:{cart_id}".keep = ["key.cart_id", "value"]
""",
    settings={
        "replay.max_age": f'"{MAX_AGE_SECONDS}s"',
        "replay.idle_timeout": f'"{IDLE_SECONDS}s"',
    },
)


@case.add_route("POST /carts/{cart_id}")
def add_item(request):
    return {"count": connect_redis().rpush(f"cart:{request.path_parameters['cart_id']}", 500)}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    return {"count": connect_redis().llen(f"cart:{request.path_parameters['cart_id']}")}


def test_case(cluster):
    def send_requests(label, method):
        for cart_id in CART_IDS:
            cluster.send_request(label, method, f"/carts/{cart_id}", session=cart_id)
        time.sleep(1)

    end_time = time.monotonic() + MAX_AGE_SECONDS + 5
    send_requests("read", "GET")
    command = ("snapshot", "list" if IS_CONTROL else "create")
    thread = threading.Thread(target=cluster.run_command, args=command)
    thread.start()
    while thread.is_alive():
        send_requests("read", "GET")
    if time.monotonic() > end_time - 6 - 3 * IDLE_SECONDS:
        raise HarnessError("the generation was cut too late for the write to precede the takeover")
    send_requests("write", "POST")
    while time.monotonic() < end_time:
        send_requests("read", "GET")
    exit_with_result({"match": len(cluster.labels)}, count_outcomes(cluster.replay_traffic("v2")))


run_case(case, test_case)

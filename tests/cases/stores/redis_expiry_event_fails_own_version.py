"""CLIENT-13: a service that acts on Redis's `expired` events fails the gate of its own version.

Trigger:  an order holds its items for 1 s with a key. A subscriber of `__keyevent@0__:expired` then
          releases the hold at a provider. The candidate is production's own version.
Expected: every request matches, and the gate passes.
Actual:   each side makes many more calls than production did, "outside any request", and the gate
          fails. A wrong call is blamed on other routes' requests.
Cause:    (inferred) `start_execution` and `set_states` (replay/src/instance/store/redis/mod.rs) write
          expired keys again for an earlier time, and each of their expiries is published once more.

With --control, a timer of the service releases the hold.
"""

import os
import threading
import time

from cluster import IS_CONTROL, send_request
from store_fixture import IS_SERVICE, connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

ORDER_IDS, HOLD_SECONDS = range(7100, 7130), 1
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.order_id"]
inbound."POST /orders" = {}
outbound."POST /releases" = {}
redis."hold:{order_id}".keep = ["key.order_id", "value"]
""",
    settings={
        "replay.call_window": '"5s"',
        "database.redis.cache.settings.notify-keyspace-events": '"Ex"',
    },
)


def release_hold(order_id):
    send_request(int(os.environ["RECORDER_PORT"]), "POST", "/releases", {"order_id": order_id})


def handle_expiries():
    while True:
        try:
            subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
            subscription.subscribe("__keyevent@0__:expired")
            break
        except Exception:
            # Production's service starts before its Redis.
            time.sleep(0.1)
    for message in subscription.listen():
        release_hold(int(message["data"].removeprefix("hold:")))


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["order_id"]
    connect_redis().set(f"hold:{order_id}", 1, ex=HOLD_SECONDS)
    if IS_CONTROL:
        threading.Timer(HOLD_SECONDS, release_hold, [order_id]).start()
    return {}


@case.add_provider_route("POST /releases")
def record_release(_request):
    return {}


def test_case(cluster):
    for order_id in ORDER_IDS:
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id})
        time.sleep(0.3)
    time.sleep(2 * HOLD_SECONDS)
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    print(cluster.run_command("report", "--check").partition("Release gate")[2][:400])
    exit_with_result(
        {"match": len(ORDER_IDS), "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


if IS_SERVICE and not IS_CONTROL:
    threading.Thread(target=handle_expiries, daemon=True).start()
run_case(case, test_case, lambda _: connect_redis().config_set("notify-keyspace-events", "Ex"))

"""CLIENT-4: a session's own HEXPIRE is lost or fires early, and production's version is blamed.

Trigger:  a request holds a seat for 1 s with HSET and HEXPIRE. The session counts its holds at once,
          and again after the hold has expired. The candidate is production's own version.
Expected: every request matches, and the gate passes.
Actual:   some reads are mismatches, and others are inconclusive.
Cause:    an `Entry` (redis/src/entry.rs) has no expiry for a field. A copy that has executed the
          write keeps the field's timer, and any other gets the field without it.

--control gives the whole key the expiry.
"""

import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

CART_IDS = range(7100, 7112)
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.count"]
inbound."POST /carts/{cart_id}/holds".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}/holds".keep = ["path.cart_id"]
redis."holds:{cart_id}".keep = ["key.cart_id", "value.*"]
""",
    settings={"replay.call_window": '"5s"'},
)


@case.add_route("POST /carts/{cart_id}/holds")
def hold_seat(request):
    redis, key = connect_redis(), f"holds:{request.path_parameters['cart_id']}"
    redis.hset(key, mapping={"cart": 1, "seat": 2})
    if IS_CONTROL:
        redis.expire(key, 1)
    else:
        redis.execute_command("HEXPIRE", key, 1, "FIELDS", 1, "seat")
    return {}


@case.add_route("GET /carts/{cart_id}/holds")
def count_holds(request):
    return {"count": connect_redis().hlen(f"holds:{request.path_parameters['cart_id']}")}


def test_case(cluster):
    for cart_id in CART_IDS:
        cluster.send_request("write", "POST", f"/carts/{cart_id}/holds", session=cart_id)
        cluster.send_request("early_read", "GET", f"/carts/{cart_id}/holds", session=cart_id)
        time.sleep(0.3)
    time.sleep(2)
    for cart_id in CART_IDS:
        cluster.send_request("late_read", "GET", f"/carts/{cart_id}/holds", session=cart_id)
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    exit_with_result(
        {"match": 3 * len(CART_IDS), "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)

"""CLIENT-14: a random choice that a session stores in Redis and reads again fails production's own gate.

Trigger:  a session's first request draws one of two page layouts, and stores it in Redis. Its next request
          returns that layout. It also stores a price with a random nonce, and reads it again.
Expected: production's own version has no mismatch, and passes the gate. v2 returns the other layout, and
          stores a wrong price behind its nonce. Both are mismatches.
Actual:   4 to 8 of the own version's 30 reads are mismatches.
Cause:    each side keeps its own draw, and the read's rounds repeat those.

With --control, the layout follows from the user's ID.
"""

import random
import secrets

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

USER_IDS, LAYOUTS = range(7100, 7130), ["grid", "list"]
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.layout", "body.cents", "path.user_id"]
inbound."POST /users/{user_id}/{kind}".keep = ["path.kind"]
inbound."GET /users/{user_id}/layout" = {}
inbound."GET /users/{user_id}/price" = {}
redis."layout:{user_id}".keep = ["key.user_id", "value"]
redis."price:{user_id}".keep = ["key.user_id"]
""",
)


@case.add_route("POST /users/{user_id}/{kind}")
def store_value(request):
    user_id = int(request.path_parameters["user_id"])
    if request.path_parameters["kind"] == "layout":
        layout = LAYOUTS[user_id % 2] if IS_CONTROL else random.choice(LAYOUTS)
        connect_redis().set(f"layout:{user_id}", layout)
    else:
        nonce = secrets.randbits(64)
        ciphertext = nonce ^ (2500 + IS_REGRESSED)
        connect_redis().set(f"price:{user_id}", f"{nonce:016x}{ciphertext:016x}"[::-1])
    return {}


@case.add_route("GET /users/{user_id}/layout")
def get_layout(request):
    layout = connect_redis().get(f"layout:{request.path_parameters['user_id']}")
    return {"layout": LAYOUTS[LAYOUTS.index(layout) ^ IS_REGRESSED]}


@case.add_route("GET /users/{user_id}/price")
def get_price(request):
    text = connect_redis().get(f"price:{request.path_parameters['user_id']}")[::-1]
    return {"cents": int(text[:16], 16) ^ int(text[16:], 16)}


def test_case(cluster):
    for user_id in USER_IDS:
        for kind in ["layout", "price"] if user_id < USER_IDS[10] else ["layout"]:
            cluster.send_request("write", "POST", f"/users/{user_id}/{kind}", session=user_id)
            cluster.send_request(kind, "GET", f"/users/{user_id}/{kind}", session=user_id)
    own = cluster.replay_traffic("v1")
    own_result = [sum(counter["mismatch"] for counter in own.values()), cluster.run_gate()]
    wrong = cluster.replay_traffic("v2")
    exit_with_result(
        {"own_version": [0, 0], "has_wrong_layout": True, "wrong_price_count": 10},
        {
            "own_version": own_result,
            "has_wrong_layout": wrong["layout"]["mismatch"] > 0,
            "wrong_price_count": wrong["price"]["mismatch"],
        },
    )


run_case(case, test_case)

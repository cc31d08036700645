"""CALLER-6: production's own version fails the gate if a session draws from its set with `SPOP`.

Trigger: each request adds a user's due flash cards to a set in Redis, and takes a random one with `SPOP`.
With --control, the cards are in a sorted set, and it takes one with `ZPOPMIN`.
Expected: every request matches, and the gate passes.
Cause (inferred): each side keeps the set that its own earlier draw has left. The next `SADD` then has another
net change on each side, which no round varies.
"""

import collections
import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT, SESSION_COUNT = 12, 4
CARD_IDS = [str(index) for index in range(1, 8)]
case = create_case(
    has_redis=True,
    policy="""
inbound."POST /users/{user_id}/draws".keep = ["path.user_id"]
redis."cards:{user_id}".keep = ["key.user_id", "value", "score"]
""",
)


@case.add_route("POST /users/{user_id}/draws")
def draw_card(request):
    client, key = connect_redis(), f"cards:{request.path_parameters['user_id']}"
    if IS_CONTROL:
        client.zadd(key, dict.fromkeys(CARD_IDS, 0))
        client.zpopmin(key)
    else:
        client.sadd(key, *CARD_IDS)
        client.spop(key)
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        user_id = 7100 + index % SESSION_COUNT
        cluster.send_request("draw", "POST", f"/users/{user_id}/draws", session=user_id)
        time.sleep(0.05)
    start_time = time.monotonic()
    outcomes = sum(cluster.replay_traffic("v1").values(), collections.Counter())
    print(f"the replay took {time.monotonic() - start_time:.0f} s")
    exit_with_result({"match": REQUEST_COUNT, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


run_case(case, test_case)

"""CALLER-15: production's own version fails the gate if it increments a random shard of a counter in Redis.

Trigger: each request runs `INCR views:PAGE:SHARD` with a random shard of 4, the usual remedy for a hot key. With --control,
the shard follows from the user's ID.
Expected: every request matches, and the gate passes.
Cause (inferred): as in CALLER-6, each side keeps its own earlier draws, so the shards' values differ between the sides.
"""

import collections
import random
import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT, SESSION_COUNT, SHARD_COUNT = 20, 4, 4
case = create_case(
    has_redis=True,
    policy='inbound."POST /users/{user_id}/views".keep = ["path.user_id"]\n'
    'redis."views:home:{shard}".keep = ["key.shard", "value"]',
)


@case.add_route("POST /users/{user_id}/views")
def count_view(request):
    user_id = int(request.path_parameters["user_id"])
    shard = user_id % SHARD_COUNT if IS_CONTROL else random.randrange(SHARD_COUNT)
    connect_redis().incr(f"views:home:{shard}")
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        user_id = 7100 + index % SESSION_COUNT
        cluster.send_request("view", "POST", f"/users/{user_id}/views", session=user_id)
        time.sleep(0.05)
    outcomes = sum(cluster.replay_traffic("v1").values(), collections.Counter())
    exit_with_result({"match": REQUEST_COUNT, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


run_case(case, test_case)

"""MUTANT-8: a wrong value with jitter matches, because other requests of its route have larger values.

Trigger: a route caches a product for a day, and the absence of a product for a minute, each with a jitter of 10%. v2
caches an absence for 10 minutes. With --control, the traffic has only absent products.
Expected: each request for an absent product is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `ValueFormat` (diff/src/profile/format.rs) has one `max_distance` and one range of lengths for all requests of a
route, so the jitter of a day, over an hour, excuses 9 minutes on a request whose control varies by 12 s.
"""

import random

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."POST /products".keep = ["body.id"]\nredis."product:{id}".keep = ["key.id", "value"]',
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
)
cache = connect_redis() if IS_SERVICE else None


@case.add_route("POST /products")
def cache_product(request):
    identifier = request.parse_json()["id"]
    seconds = 86_400 if identifier % 2 else 600 if request.is_regressed else 60
    cache.set(f"product:{identifier}", identifier % 2, ex=int(seconds * random.uniform(0.9, 1.1)))
    return {}


def test_case(cluster):
    for index in range(20):
        if not IS_CONTROL:
            cluster.send_request("present", "POST", "/products", {"id": 7101 + 2 * index})
        cluster.send_request("absent", "POST", "/products", {"id": 7102 + 2 * index})
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"match_count": 0, "gate_exit_status": 1},
        {"match_count": outcomes["absent"]["match"], "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)

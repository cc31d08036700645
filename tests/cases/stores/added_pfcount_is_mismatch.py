"""LIMIT-5: a candidate that adds a `PFCOUNT` is a mismatch.

Trigger:  each request adds a visitor to a HyperLogLog. v2 also reads its count, and on one route adds another visitor.
Expected: only that route has mismatches.
Cause:    `PFCOUNT` caches its result in the key's header.
--control omits the `PFCOUNT`.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

EXPECTED_VERDICTS = {"count": "match", "miscount": "mismatch"}
REQUEST_COUNT = 3
cache = connect_redis()
case = create_case(
    "".join(f'inbound."POST /{route}/{{id}}".keep = ["path.id"]\n' for route in EXPECTED_VERDICTS),
    has_redis=True,
)


@case.add_route("POST /{route}/{id}")
def add_visitor(request):
    route = request.path_parameters["route"]
    key = f"{route}:{request.path_parameters['id']}"
    cache.pfadd(key, "b" if IS_REGRESSED and route == "miscount" else "a")
    if IS_REGRESSED and not IS_CONTROL:
        cache.pfcount(key)
    return {}


def test_case(cluster):
    for route in EXPECTED_VERDICTS:
        for index in range(REQUEST_COUNT):
            cluster.send_request(route, "POST", f"/{route}/{100 + index}", {})
    exit_with_result(
        {route: {verdict: REQUEST_COUNT} for route, verdict in EXPECTED_VERDICTS.items()},
        {route: dict(counter) for route, counter in cluster.replay_traffic("v2").items()},
    )


run_case(case, test_case)

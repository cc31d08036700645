"""LIMIT-5: `GETDEL` or `GETEX` in place of a write that depends on a read is a mismatch if the key is absent.

Trigger:  production deletes or renews a key only if `GET` has found it. No request finds its key. v2 uses
          `GETDEL` and `GETEX`.
Expected: those routes match. The routes where v2 has a similar regression are mismatches.
Actual:   every request is a mismatch.
Cause:    a command that finds nothing is a write, and the conditional one is never sent.

With --control, v2 keeps production's commands on the correct routes.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

cache = connect_redis()


def delete_if_found(key):
    return cache.get(key) and cache.delete(key)


# Production's function and v2's, and the expected verdict.
ROUTES = {
    "consume": (delete_if_found, cache.getdel, "match"),
    "guard": (cache.delete, lambda key: cache.exists(key) and cache.delete(key), "match"),
    "renew": (
        lambda key: cache.get(key) and cache.expire(key, 60),
        lambda key: cache.getex(key, ex=60),
        "match",
    ),
    "destroy": (cache.get, cache.getdel, "mismatch"),
    "keep": (cache.getdel, cache.get, "mismatch"),
    "verify": (
        lambda key: cache.get(key) == "code" and cache.delete(key),
        cache.getdel,
        "mismatch",
    ),
    "shorten": (
        lambda key: cache.get(key) and cache.expire(key, 60),
        lambda key: cache.getex(key, ex=6),
        "mismatch",
    ),
}
REQUEST_COUNT = 3
case = create_case(
    "".join(f'inbound."POST /{route}/{{id}}".keep = ["path.id"]\n' for route in ROUTES),
    has_redis=True,
)


@case.add_route("POST /{route}/{id}")
def handle_request(request):
    route = request.path_parameters["route"]
    old_function, new_function, verdict = ROUTES[route]
    is_changed = IS_REGRESSED and not (IS_CONTROL and verdict == "match")
    (new_function if is_changed else old_function)(f"{route}:{request.path_parameters['id']}")
    return {}


def test_case(cluster):
    for route in ROUTES:
        for index in range(REQUEST_COUNT):
            cluster.send_request(route, "POST", f"/{route}/{100 + index}", {})
    exit_with_result(
        {route: {verdict: REQUEST_COUNT} for route, (_, _, verdict) in ROUTES.items()},
        {route: dict(counter) for route, counter in cluster.replay_traffic("v2").items()},
    )


run_case(case, test_case)

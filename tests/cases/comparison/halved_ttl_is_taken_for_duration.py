"""MUTANT-7: a wrong time to live with jitter is taken for a measured duration, and matches.

Trigger: each route caches a value for one hour, with a jitter of 10%. v2 caches it for 30 minutes, which the control
never does. Read as nanoseconds, `ttl_ms` is 3.6 ms against 1.8 ms, which fits the real latencies of a small request
now and then. With --control, the times are a day and 12 hours, which fit no latency.
Expected: no request matches.
Actual: on some routes every request matches, or every request from some point on.
Cause: `learn_durations` (diff/src/profile/duration.rs) needs no least change for a random field, and
`follows_latency` compares it with the noisy real latencies, in every unit. One coincidence sets `is_duration` for
the rest of the run, after which `remove_side_noise` (profile/noise.rs) accepts any number.
"""

import random

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

NAMES = ["products", "prices", "offers", "menus", "pages", "reviews"]
SECONDS = 86_400 if IS_CONTROL else 3600
case = create_case(
    'shared.keep = ["body.id"]\n'
    + "".join(
        f'inbound."POST /{it}" = {{}}\nredis."{it}:{{id}}".keep = ["key.id", "value"]\n'
        for it in NAMES
    ),
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
)
cache = connect_redis() if IS_SERVICE else None


@case.add_route("POST /{name}")
def cache_value(request):
    seconds = (SECONDS / 2 if request.is_regressed else SECONDS) * random.uniform(0.9, 1.1)
    cache.set(
        f"{request.path_parameters['name']}:{request.parse_json()['id']}", "1", ex=int(seconds)
    )
    return {}


def test_case(cluster):
    for name in NAMES:
        for index in range(12):
            cluster.send_request(name, "POST", f"/{name}", {"id": 7100 + index})
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(dict.fromkeys(NAMES, 0), {name: outcomes[name]["match"] for name in NAMES})


run_case(case, test_case)

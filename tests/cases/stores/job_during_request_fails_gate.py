"""TOKEN-2: a periodic job that runs on both sides while a request waits is compared as that request's write.

Trigger:  every 4 s, a thread trims a sorted set up to the current time. Each request waits for 50 ms. v2's job
          reads a clock that is 7 ms ahead, as one in another phase does. A second route makes the same trim
          itself after its wait, and v2's bound there is wrong by 5 s.
Expected: the first route matches, since a job's times may differ by `clock_tolerance`. The second is a mismatch.
Actual:   the requests during which the job runs are `not_reproduced`.
Cause:    equal effects of a job were removed only if they followed the response.
Control:  the job is not started.
"""

import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNTS = {"cart": 160, "trim": 3}
case = create_case(
    'inbound."GET /cart" = {}\ninbound."GET /trim" = {}\nredis.holds.keep = ["value", "score"]',
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
)
cache = connect_redis()


def remove_expired_holds(error_seconds):
    cache.zremrangebyscore("holds", 0, time.time() - 900 + error_seconds * IS_REGRESSED)


def run_job():
    while True:
        time.sleep(4)
        remove_expired_holds(0.007)


if IS_SERVICE and not IS_CONTROL:
    threading.Thread(target=run_job, daemon=True).start()


@case.add_route("GET /{route}")
def handle_request(request):
    time.sleep(0.05)
    if request.path_parameters["route"] == "trim":
        remove_expired_holds(5)
    return {}


def test_case(cluster):
    for route, count in REQUEST_COUNTS.items():
        for _ in range(count):
            cluster.send_request(route, "GET", f"/{route}")
    exit_with_result(
        {"cart": {"match": REQUEST_COUNTS["cart"]}, "trim": {"mismatch": REQUEST_COUNTS["trim"]}},
        {route: dict(counter) for route, counter in cluster.replay_traffic("v2").items()},
    )


run_case(case, test_case)

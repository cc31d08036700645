"""TOKEN-2: a Redis cleanup job that finds nothing makes production's own version fail.

Trigger: every 0.5 s, a thread trims a missing sorted set with ZREMRANGEBYSCORE up to the current time.
--control: the job is not started.
"""

import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."GET /carts/{id}".keep = ["path.id"]\nredis."cart:{id}".keep = ["key.id", "value"]\n'
    'redis.holds.keep = ["value", "score"]',
    has_redis=True,
)
REQUEST_COUNT = 60
cache = connect_redis()


def remove_expired_holds():
    while True:
        time.sleep(0.5)
        try:
            cache.zremrangebyscore("holds", 0, time.time() - 900)
        except Exception as error:
            print(error)


if IS_SERVICE and not IS_CONTROL:
    threading.Thread(target=remove_expired_holds, daemon=True).start()


@case.add_route("GET /carts/{id}")
def get_cart(request):
    time.sleep(0.03)
    cache.get(f"cart:{request.path_parameters['id']}")
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("cart", "GET", f"/carts/{100 + index}")
        time.sleep(0.05)
    actual = [count_outcomes(cluster.replay_traffic("v1")), cluster.run_gate()]
    exit_with_result([{"match": REQUEST_COUNT}, 0], actual)


run_case(case, test_case)

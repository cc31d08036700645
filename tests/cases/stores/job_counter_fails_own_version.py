"""JITTER-1: a job that counts its runs in Redis at random intervals fails production's own version.

Trigger:  every 0.2 to 0.8 s, a thread increments a counter and writes the time to a hash. v2 starts that thread twice.
Expected: production's own version passes the gate, and v2 fails it.
Cause:    the counter differed between the sides, by more than two processes of the control had.
Control:  the interval is 0.5 s.
"""

import random
import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 60
case = create_case('inbound."GET /cart" = {}\nredis.worker.keep = ["value"]', has_redis=True)
cache = connect_redis()


def run_job():
    while True:
        time.sleep(0.5 if IS_CONTROL else random.uniform(0.2, 0.8))
        cache.pipeline().hincrby("worker", "run_count").hset(
            "worker", "ran_at", time.time()
        ).execute()


for _ in range(IS_SERVICE + IS_REGRESSED):
    threading.Thread(target=run_job, daemon=True).start()


@case.add_route("GET /cart")
def handle_request(request):
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("cart", "GET", "/cart")
        time.sleep(0.1)
    outcomes = dict(cluster.replay_traffic("v1")["cart"])
    own_status = cluster.run_gate()
    cluster.replay_traffic("v2")
    exit_with_result(({"match": REQUEST_COUNT}, 0, 1), (outcomes, own_status, cluster.run_gate()))


run_case(case, test_case)

"""STARTUP-1: a job that runs during some starts only fails the gate of production's own version.

Trigger:  every 2 s, each process deletes its own key. A start takes between 0 and 3 s, as on a busy
          machine, so the job's first run falls into some starts and not into others.
Expected: the gate passes.
Actual:   in half of the runs, "the candidate executed cache write signals:{} outside any request".
Cause:    the keys' random part was learned only if the job also ran in the second start of the control.
Control:  a start has no delay.
"""

import random
import threading
import time
import uuid

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 40
case = create_case('[inbound."GET /menu"]\n', has_redis=True)
cache = connect_redis()


def poll_signals():
    key = f"signals:{uuid.uuid4()}"
    while True:
        time.sleep(2)
        cache.delete(key)


@case.add_route("GET /menu")
def get_menu(request):
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("menu", "GET", "/menu")
        time.sleep(0.15)
    outcomes = dict(cluster.replay_traffic("v1")["menu"])
    result = cluster.run_process("report", "--check")
    print(*(line for line in result.stdout.splitlines() if "outside any request" in line))
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, result.returncode))


if IS_SERVICE:
    threading.Thread(target=poll_signals, daemon=True).start()
    time.sleep(0 if IS_CONTROL else random.SystemRandom().uniform(0, 3))
run_case(case, test_case)

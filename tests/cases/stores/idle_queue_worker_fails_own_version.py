"""RETEST-7: an idle worker that polls empty Redis queues in a random order fails production's own version.

Trigger:  a thread polls four empty queues. Each poll is an `LMOVE` from a random one or, with VARIANT=shuffled_pop, an `LMPOP`
          of all four in a random order. A request waits for 0.25 s, so some polls occur during requests.
Expected: every request matches, and the gate passes. No poll changes a key.
Actual:   the gate fails with `uncompared effects: ... cache lmove low outside any request`, or with `not_reproduced`.
Cause:    `parse_conditional_write` (`redis/src/conditional_writes.rs`) now reports those commands if they find nothing, by
          their first key. Each side draws another key.
--control always polls the first queue.
"""

import contextlib
import os
import random
import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

VARIANT = os.environ.get("VARIANT") or "random_queue"
QUEUES, REQUEST_COUNT = ["critical", "default", "low", "mailers"], 50
case = create_case(
    'inbound."POST /visits/{id}".keep = ["path.id"]',
    has_redis=True,
    environment={"VARIANT": VARIANT},
)
cache = connect_redis()


def poll_queues():
    while True:
        queues = QUEUES if IS_CONTROL else random.sample(QUEUES, len(QUEUES))
        with contextlib.suppress(Exception):
            if VARIANT == "shuffled_pop":
                cache.lmpop(len(queues), *queues, direction="LEFT")
            else:
                cache.lmove(queues[0], "processing")
        time.sleep(0.5)


@case.add_route("POST /visits/{id}")
def count_visit(request):
    time.sleep(0.25)
    cache.incr(f"visits:{request.path_parameters['id']}")
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("visit", "POST", f"/visits/{100 + index}", {})
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    gate_status = cluster.run_gate()
    if gate_status:
        print(cluster.run_command("report", "--check").partition("Release gate")[2][:600])
    exit_with_result([{"match": REQUEST_COUNT}, 0], [outcomes, gate_status])


if IS_SERVICE:
    threading.Thread(target=poll_queues, daemon=True).start()
run_case(case, test_case)

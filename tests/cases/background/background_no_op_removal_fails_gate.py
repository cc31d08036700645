"""REVIEW-41: a background job whose DEL finds nothing fails the gate of production's own version.

Trigger:  every 2 s, each process deletes its own control key, `signals:PROCESS_UUID`, which does
          not exist. Redis does not change.
Expected: the gate passes, as it did before removals without an effect counted as writes.
Actual:   every request matches, and the gate fails: "the candidate executed cache write signals:{}
          outside any request".
Cause:    `add_removals` (crates/redis/src/monitor.rs) reports each such DEL as a write, and the two
          sides' keys differ in the process's random ID.
Control:  the job reads the key.
"""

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
        (cache.get if IS_CONTROL else cache.delete)(key)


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
run_case(case, test_case)

"""AFTER-2: a correct candidate with a Redis timeout below 200 ms has a concurrency regression.

Trigger: v2 gives its Redis client a timeout of 100 ms, and checks that it owns its lock before it deletes it.
With --control, the timeout is 1 s.
Expected: the gate passes. No command takes 1 ms, and v2 loses no deposit under load.
Cause: `PREEMPTION_TIMEOUT` (replay/src/engine/races/trial.rs) holds a command for 200 ms, so only v2's client times out.
"""

import time
import uuid

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 30
case = create_case(
    'inbound."POST /deposit".keep = ["body.amount"]\nredis."lock:{name}".keep = ["key.name"]\n'
    'redis."balance:{name}".keep = ["key.name", "value"]\n',
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
)
timeout_seconds = 0.1 if IS_REGRESSED and not IS_CONTROL else 1
cache = connect_redis(socket_timeout=timeout_seconds) if IS_SERVICE else None


@case.add_route("POST /deposit")
def deposit_amount(request):
    token = uuid.uuid4().hex
    while not cache.set("lock:a", token, nx=True, ex=30):
        time.sleep(0.01)
    try:
        cache.set("balance:a", int(cache.get("balance:a") or 0) + request.parse_json()["amount"])
    finally:
        if not request.is_regressed or cache.get("lock:a") == token:
            cache.delete("lock:a")
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("deposit", "POST", "/deposit", {"amount": 100})
    outcomes = dict(cluster.replay_traffic("v2")["deposit"])
    report = cluster.run_command("report")
    print(report[report.find("Race check") :][:900])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


run_case(case, test_case)

"""AFTER-6: a race that both versions have is the candidate's once it sends fewer commands to Redis.

Trigger: both versions update a statistic with `GET` and `SET` after they have released their lock. v1 reads 20 keys one by
one, and the correct v2 reads them with `MGET`. With --control, there are 5 keys.
Expected: the gate passes, since "a field in which the control races too is not reported" (docs/races.md).
Cause: `confirm` (replay/src/engine/races/check.rs) preempts the control only at its first 16 messages.
"""

import time
import uuid

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 30
KEYS = [f"balance:item{index}" for index in range(5 if IS_CONTROL else 20)]
case = create_case(
    'inbound."POST /deposit".keep = ["body.amount"]\nredis."lock:{name}".keep = ["key.name"]\n'
    'redis."balance:{name}".keep = ["key.name", "value"]\n',
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
)
cache = connect_redis() if IS_SERVICE else None


@case.add_route("POST /deposit")
def deposit_amount(request):
    while not cache.set("lock:a", uuid.uuid4().hex, nx=True, ex=30):
        time.sleep(0.01)
    values = cache.mget(KEYS) if request.is_regressed else [cache.get(key) for key in KEYS]
    cache.incrby("balance:a", request.parse_json()["amount"] + sum(map(bool, values)))
    cache.delete("lock:a")
    cache.set("balance:count", int(cache.get("balance:count") or 0) + 1)
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("deposit", "POST", "/deposit", {"amount": 100})
    outcomes = dict(cluster.replay_traffic("v2")["deposit"])
    report = cluster.run_command("report")
    print(report[report.find("Race check") :][:900])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


run_case(case, test_case)

"""CALLER-10: equivalent Redis commands are a mismatch if they find nothing.

Trigger, one for each route. Each v2 has the effect of v1 on any data.
- `batch`: v2 joins two `SREM` into one, with the members in sorted order.
- `move`: v2 replaces the deprecated `RPOPLPUSH` with `LMOVE ... RIGHT LEFT`, as Redis's manual says.
- `bound`: v2 passes the bound of `ZREMRANGEBYSCORE` as a float, so redis-py sends `10.0` for `10`.
With --control, each command finds something.
Expected: every request matches, and the gate passes.
Actual: every request was a mismatch.
Cause: `describe_command` (replay/src/instance/store/redis/parts.rs) lists the members of `SREM` in the order of their commands, and
compares the names and arguments of the others as text.
"""

import collections

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

LABELS, USER_IDS = ["batch", "move", "bound"], range(7100, 7110)
case = create_case(
    has_redis=True,
    policy="".join(
        f'inbound."POST /{label}/{{user_id}}".keep = ["path.user_id"]\n'
        f'redis."{label}:{{user_id}}".keep = ["key.user_id", "value", "score"]\n'
        for label in LABELS
    ),
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("POST /{label}/{user_id}")
def update_key(request):
    label, user_id = request.path_parameters["label"], request.path_parameters["user_id"]
    client, key, is_candidate = connect_redis(), f"{label}:{user_id}", request.is_regressed
    if label == "batch" and is_candidate:
        client.srem(key, "guest", "trial")
    elif label == "batch":
        client.srem(key, "trial")
        client.srem(key, "guest")
    elif label == "move" and is_candidate:
        client.lmove(key, f"active:{user_id}", "RIGHT", "LEFT")
    elif label == "move":
        client.rpoplpush(key, f"active:{user_id}")
    else:
        client.zremrangebyscore(key, 0, 10.0 if is_candidate else 10)
    return {}


def add_keys(cluster):
    client = connect_redis()
    for user_id in USER_IDS if IS_CONTROL else ():
        client.sadd(f"batch:{user_id}", "trial", "guest", "member")
        client.rpush(f"move:{user_id}", "first", "second")
        client.zadd(f"bound:{user_id}", {"old": 5, "new": 50})


def test_case(cluster):
    for label in LABELS:
        for user_id in USER_IDS:
            cluster.send_request(label, "POST", f"/{label}/{user_id}")
    outcomes = sum(cluster.replay_traffic("v2").values(), collections.Counter())
    exit_with_result(
        {"match": len(cluster.labels), "gate": 0}, {**outcomes, "gate": cluster.run_gate()}
    )


run_case(case, test_case, add_keys)

"""RELAY-2: a wrong EXPIRE, and an omitted GETDEL or LREM, match if the copy lacks the key.

Trigger: the keys hold pickles, so the snapshot omits them. v2 renews a session for 3 s instead of
3,600 s, does not consume a one-time code, and leaves a job in its queue.
--control: the keys hold text, so the snapshot has them.
"""

import pickle

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

KINDS, IDS = ("session", "code", "queue"), range(100, 112)
case = create_case(
    "".join(
        f'inbound."POST /{kind}/{{id}}".keep = ["path.id"]\n'
        f'redis."{kind}:{{id}}".keep = ["key.id", "value.count"]\n'
        for kind in KINDS
    ),
    has_redis=True,
)
cache = connect_redis(decode_responses=False)
CONTENT = '{"count": 1}' if IS_CONTROL else pickle.dumps({"count": 1})


@case.add_route("POST /{kind}/{id}")
def update_key(request):
    kind = request.path_parameters["kind"]
    key = f"{kind}:{request.path_parameters['id']}"
    if kind == "session":
        cache.expire(key, 3 if IS_REGRESSED else 3600)
    elif kind == "code":
        (cache.get if IS_REGRESSED else cache.getdel)(key)
    elif not IS_REGRESSED:
        cache.lrem(key, 0, CONTENT)
    return {}


def write_keys(_cluster):
    for key_id in IDS:
        cache.set(f"session:{key_id}", CONTENT, ex=1800)
        cache.set(f"code:{key_id}", CONTENT)
        cache.rpush(f"queue:{key_id}", CONTENT)


def test_case(cluster):
    for key_id in IDS:
        for kind in KINDS:
            cluster.send_request(kind, "POST", f"/{kind}/{key_id}", {})
    cluster.check_regression()


run_case(case, test_case, write_keys)

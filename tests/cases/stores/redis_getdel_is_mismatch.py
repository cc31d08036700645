"""RELAY-3: a correct candidate that replaces MULTI, GET, DEL, EXEC with GETDEL is a mismatch.

Trigger: the key does not exist, in production or in the copy, as for a user without a flash message.
--control: the key exists.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."POST /flash/{id}".keep = ["path.id"]\nredis."flash:{id}".keep = ["key.id"]',
    has_redis=True,
)
USER_IDS = range(100, 112)
cache = connect_redis()


@case.add_route("POST /flash/{id}")
def take_message(request):
    key = f"flash:{request.path_parameters['id']}"
    if IS_REGRESSED:
        return {"message": cache.getdel(key)}
    return {"message": cache.pipeline().get(key).delete(key).execute()[0]}


def write_keys(_cluster):
    if IS_CONTROL:
        cache.mset({f"flash:{user_id}": "saved" for user_id in USER_IDS})


def test_case(cluster):
    for user_id in USER_IDS:
        cluster.send_request("flash", "POST", f"/flash/{user_id}", {})
    exit_with_result({"match": len(USER_IDS)}, count_outcomes(cluster.replay_traffic("v2")))


run_case(case, test_case, write_keys)

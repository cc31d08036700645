"""TOKEN-11: a correct candidate that replaces LRANGE and LTRIM with LPOP is a mismatch.

Trigger: the queue is empty, in production and in the copy.
--control: the queue has elements.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."POST /queue/{id}".keep = ["path.id"]\nredis."queue:{id}".keep = ["key.id"]',
    has_redis=True,
)
QUEUE_IDS = range(100, 112)
cache = connect_redis()


@case.add_route("POST /queue/{id}")
def pop_batch(request):
    key = f"queue:{request.path_parameters['id']}"
    if IS_REGRESSED:
        cache.lpop(key, 10)
    else:
        cache.pipeline().lrange(key, 0, 9).ltrim(key, 10, -1).execute()
    return {}


def write_keys(_cluster):
    for queue_id in QUEUE_IDS if IS_CONTROL else ():
        cache.rpush(f"queue:{queue_id}", "open")


def test_case(cluster):
    for queue_id in QUEUE_IDS:
        cluster.send_request("pop", "POST", f"/queue/{queue_id}", {})
    exit_with_result({"match": len(QUEUE_IDS)}, count_outcomes(cluster.replay_traffic("v2")))


run_case(case, test_case, write_keys)

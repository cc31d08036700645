"""CLIENT-4: a stream entry that a session has received is pending when that session acknowledges it.

The candidate is production's own version, so every request must match.
"""

from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

INBOX_IDS, GROUP, ENTRY_ID = range(7100, 7112), "readers", "1-1"
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.count"]
inbound."POST /inboxes/{inbox_id}".keep = ["path.inbox_id"]
inbound."DELETE /inboxes/{inbox_id}".keep = ["path.inbox_id"]
redis."inbox:{inbox_id}".keep = ["key.inbox_id", "value.*"]
""",
)


@case.add_route("POST /inboxes/{inbox_id}")
def receive_entry(request):
    redis, key = connect_redis(), f"inbox:{request.path_parameters['inbox_id']}"
    redis.xgroup_create(key, GROUP, "0", mkstream=True)
    redis.xadd(key, {"count": 1}, id=ENTRY_ID)
    return {"count": len(redis.xreadgroup(GROUP, "reader", {key: ">"}))}


@case.add_route("DELETE /inboxes/{inbox_id}")
def acknowledge_entry(request):
    key = f"inbox:{request.path_parameters['inbox_id']}"
    return {"count": connect_redis().xack(key, GROUP, ENTRY_ID)}


def test_case(cluster):
    for method in ["POST", "DELETE", "DELETE"]:
        for inbox_id in INBOX_IDS:
            cluster.send_request(method, method, f"/inboxes/{inbox_id}", session=inbox_id)
    exit_with_result({"match": 3 * len(INBOX_IDS)}, count_outcomes(cluster.replay_traffic("v1")))


run_case(case, test_case)

"""HISTORY-15: after a worker's restart, a session that spans the generation's cut never gets its Redis writes back.

Trigger:  Each session increments a counter in Redis before the change log ends, and once more after it has moved to
          the next generation. The worker restarts, and the sessions read the counter. The candidate is production's own version.
Expected: Each read matches, with 2 on both sides (P4).
Actual:   Each read is `state`. The sides have 1 without a repetition of the session, and 3 with one.
Cause:    `repeat_requests` (crates/replay/src/engine/request/repetition.rs) skips the requests before the snapshot
          only without a change log. With one, it repeats their Redis writes on a copy that has them already.
Control:  The worker keeps running.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, wait_until
from redis_nodes import RedisCase, call_redis

USER_IDS = range(71000, 71004)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy="""
shared.keep = ["body.visits"]
inbound."POST /users/{id}/visits".keep = ["path.id"]
inbound."GET /users/{id}/visits".keep = ["path.id"]
table.notes.keep = ["id"]
redis."visits:{id}".keep = ["key.id", "value"]
""",
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("POST /users/{id}/visits")
def add_visit(request):
    call_redis("INCR", f"visits:{request.path_parameters['id']}")
    return {}


@case.add_route("GET /users/{id}/visits")
def get_visits(request):
    return {"visits": int(call_redis("GET", f"visits:{request.path_parameters['id']}"))}


def send_requests(cluster, label, method):
    for user_id in USER_IDS:
        cluster.send_request(label, method, f"/users/{user_id}/visits", session=user_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "before_cut", "POST")
    time.sleep(2)
    cluster.execute_sql(
        "ALTER TABLE notes RENAME text_0 TO text_1; INSERT INTO notes DEFAULT VALUES"
    )
    wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 120, 0.3)
    send_requests(cluster, "after_cut", "POST")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    for _ in range(2):
        send_requests(cluster, "read", "GET")
    return {"match": 2 * len(USER_IDS)}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

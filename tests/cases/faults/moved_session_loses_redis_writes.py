"""HISTORY-12: a session that moves to a newer generation loses the candidate's Redis writes, and its reads match.

Trigger:  Each session adds points, of which the candidate stores a wrong amount in Redis. Production then renames a
          column of an unrelated table, so the change log ends and the sessions move to the next generation. They read
          the points.
Expected: Each read is a mismatch, because the candidate reads its own value (P4).
Actual:   The candidate reads production's value, and each read matches.
Cause:    The new generation has production's Redis and an empty `KeyLog`. No attachment has Redis differences, so
          `restore_session` (crates/replay/src/engine/restoration.rs) restores none.
Control:  No column is renamed.
"""

from node_cluster import IS_CONTROL_RUN, wait_until
from redis_nodes import RedisCase, call_redis

USER_IDS = range(71000, 71004)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy="""
shared.keep = ["body.points"]
inbound."POST /users/{id}/points".keep = ["path.id"]
inbound."GET /users/{id}/points".keep = ["path.id"]
table.notes.keep = ["id"]
redis."points:{id}".keep = ["key.id", "value"]
""",
)


@case.add_route("POST /users/{id}/points")
def add_points(request):
    call_redis("INCRBY", f"points:{request.path_parameters['id']}", 500 + request.is_regressed)
    return {}


@case.add_route("GET /users/{id}/points")
def get_points(request):
    return {"points": int(call_redis("GET", f"points:{request.path_parameters['id']}") or 0)}


def send_requests(cluster, label, method, name, body=None):
    for user_id in USER_IDS:
        cluster.send_request(label, method, f"/users/{user_id}/{name}", body, session=user_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "add_points", "POST", "points")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.execute_sql(
            "ALTER TABLE notes RENAME text_0 TO text_1; INSERT INTO notes DEFAULT VALUES"
        )
        wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 120, 0.3)
    send_requests(cluster, "points", "GET", "points")
    outcomes = cluster.finish_run()
    return {"mismatch": len(USER_IDS)}, dict(outcomes["points"])


case.run_test(test_case)

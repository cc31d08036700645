"""LEDGER-2: after a worker's restart, a Redis write that differs makes its session lose its earlier writes for good.

Trigger:  Each session adds points twice, equally on both sides. The worker restarts. The session then gets a bonus, which
          the correct candidate also counts in a new field of the same hash, under an `accept` rule. It reads the points.
Expected: Each read matches, because both sides have all three of the session's writes (P4).
Actual:   Both sides read 500 in place of 1500, in every later request. The reads are `state`, and the gate fails.
Cause:    The bonus runs without the session's equal writes, since its response reproduces production. Its result is
          logged as a `KeyDifference`, and `repeat_requests` (crates/replay/src/engine/request/repetition.rs) ends with
          `restore_keys`, which overwrites the repetition's correct value with that one.
Control:  The worker does not restart.
"""

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

USER_IDS = range(71000, 71010)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy="""
shared.keep = ["body.points"]
inbound."POST /users/{id}/points".keep = ["path.id"]
inbound."POST /users/{id}/bonus".keep = ["path.id"]
inbound."GET /users/{id}/points".keep = ["path.id"]
table.notes.keep = ["id"]
redis."account:{id}".keep = ["key.id", "value.points", "value.bonus"]
""",
    settings={"compare.rule": '[{ action = "accept", field = "*fields.bonus*", reason = "New" }]'},
)


@case.add_route("POST /users/{id}/points")
def add_points(request):
    call_redis("HINCRBY", f"account:{request.path_parameters['id']}", "points", 500)
    return {}


@case.add_route("POST /users/{id}/bonus")
def add_bonus(request):
    if request.is_regressed:
        call_redis("HINCRBY", f"account:{request.path_parameters['id']}", "bonus", 1)
    return add_points(request)


@case.add_route("GET /users/{id}/points")
def get_points(request):
    return {"points": int(call_redis("HGET", f"account:{request.path_parameters['id']}", "points"))}


def send_requests(cluster, label, method, name):
    for user_id in USER_IDS:
        cluster.send_request(label, method, f"/users/{user_id}/{name}", session=user_id)


def test_case(cluster):
    cluster.start_run()
    for _ in range(2):
        send_requests(cluster, "add_points", "POST", "points")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    send_requests(cluster, "add_bonus", "POST", "bonus")
    for _ in range(3):
        send_requests(cluster, "points", "GET", "points")
    outcomes = cluster.finish_run()
    return ({"match": 3 * len(USER_IDS)}, 0), (dict(outcomes["points"]), cluster.check_gate())


case.run_test(test_case)

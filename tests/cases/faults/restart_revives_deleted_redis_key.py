"""FOLLOWUP-2: after a worker's restart, a session's repetition revives a Redis key that another session has deleted.

Trigger:  Production's own version is the candidate. A guest holds a seat in Redis, and a clerk's session releases it. The
          worker restarts. The guest and then new sessions read the seat.
Expected: Each read matches, and the gate passes.
Control:  The worker does not restart.
"""

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

SEAT_IDS = range(71000, 71010)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY);",
    policy="""
shared.keep = ["body.held", "path.id"]
inbound."POST /seats/{id}" = {}
inbound."DELETE /seats/{id}" = {}
inbound."GET /seats/{id}" = {}
table.notes.keep = ["id"]
redis."hold:{id}".keep = ["key.id", "value"]
""",
)


@case.add_route("POST /seats/{id}")
def hold_seat(request):
    call_redis("SET", f"hold:{request.path_parameters['id']}", 1)
    return {}


@case.add_route("DELETE /seats/{id}")
def release_seat(request):
    call_redis("DEL", f"hold:{request.path_parameters['id']}")
    return {}


@case.add_route("GET /seats/{id}")
def get_seat(request):
    return {"held": call_redis("EXISTS", f"hold:{request.path_parameters['id']}")}


def test_case(cluster):
    cluster.start_run()
    for seat_id in SEAT_IDS:
        cluster.send_request("hold", "POST", f"/seats/{seat_id}", session=seat_id)
    for seat_id in SEAT_IDS:
        cluster.send_request("release", "DELETE", f"/seats/{seat_id}", session="clerk")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    for seat_id in SEAT_IDS:
        cluster.send_request("own_read", "GET", f"/seats/{seat_id}", session=seat_id)
    cluster.wait_for_verdicts()
    for seat_id in SEAT_IDS:
        cluster.send_request("other_read", "GET", f"/seats/{seat_id}")
    outcomes = cluster.finish_run()
    actual = [dict(outcomes[label]) for label in ("own_read", "other_read")]
    return ([{"match": len(SEAT_IDS)}] * 2, 0), (actual, cluster.check_gate())


case.run_test(test_case)

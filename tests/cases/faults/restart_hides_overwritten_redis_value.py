"""LEDGER-4: after a worker's restart, a session lacks its Redis writes, and a regression that needs them matches.

Trigger:  The candidate stores points with `SET` in place of `INCRBY`, which is equal for a session's first write. The
          worker restarts, and each session adds points again. The response does not depend on the stored value.
Expected: Each second write is a mismatch, because the control stores 1000 and the candidate 500 (P4).
Actual:   Both sides lack the first write and store 500, so each second write matches, and the gate passes.
Cause:    `restore_session` (crates/replay/src/engine/restoration.rs) restores only the keys in which the sides differ.
          `try_history` (request/repetition.rs) repeats the session only once a request differs.
Control:  The worker does not restart.
"""

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

USER_IDS = range(71000, 71010)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy="""
inbound."POST /users/{id}/points".keep = ["path.id"]
table.notes.keep = ["id"]
redis."points:{id}".keep = ["key.id", "value"]
""",
)


@case.add_route("POST /users/{id}/points")
def add_points(request):
    command = "SET" if request.is_regressed else "INCRBY"
    call_redis(command, f"points:{request.path_parameters['id']}", 500)
    return {}


def send_requests(cluster, label):
    for user_id in USER_IDS:
        cluster.send_request(label, "POST", f"/users/{user_id}/points", session=user_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "first")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    send_requests(cluster, "second")
    outcomes = cluster.finish_run()
    return ({"mismatch": len(USER_IDS)}, 1), (dict(outcomes["second"]), cluster.check_gate())


case.run_test(test_case)

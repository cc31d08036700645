"""LEDGER-1: a session that moves to a newer generation reads a Redis write that its candidate has omitted.

Trigger:  The candidate omits the `SET` of a coupon and the `DEL` of a login. Production then renames a column of an
          unrelated table, so the change log ends and the sessions move to the next generation. They read both keys.
Expected: Each read is a mismatch, because the candidate lacks the coupon and still has the login (P4).
Actual:   The candidate reads production's state of both keys, and each read matches.
Cause:    `KeyDifferences::record_writes` (crates/replay/src/engine/keys/differences.rs) logs a state only for a side
          that has written the key. The other side gets the newer snapshot's state, which has production's write.
Control:  No column is renamed.
"""

from node_cluster import IS_CONTROL_RUN, wait_until
from redis_nodes import RedisCase, call_redis

USER_IDS = range(71000, 71004)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy="""
shared.keep = ["body.amount"]
inbound."POST /users/{id}/coupon".keep = ["path.id"]
inbound."GET /users/{id}/coupon".keep = ["path.id"]
inbound."POST /users/{id}/logout".keep = ["path.id"]
inbound."GET /users/{id}/login".keep = ["path.id"]
table.notes.keep = ["id"]
redis."coupon:{id}".keep = ["key.id", "value"]
redis."login:{id}".keep = ["key.id", "value"]
""",
)


@case.add_route("POST /users/{id}/coupon")
def add_coupon(request):
    if not request.is_regressed:
        call_redis("SET", f"coupon:{request.path_parameters['id']}", 500)
    return {}


@case.add_route("GET /users/{id}/coupon")
def get_coupon(request):
    return {"amount": int(call_redis("GET", f"coupon:{request.path_parameters['id']}") or 0)}


@case.add_route("POST /users/{id}/logout")
def delete_login(request):
    if not request.is_regressed:
        call_redis("DEL", f"login:{request.path_parameters['id']}")
    return {}


@case.add_route("GET /users/{id}/login")
def get_login(request):
    return {"amount": call_redis("EXISTS", f"login:{request.path_parameters['id']}")}


def send_requests(cluster, label, method, name):
    for user_id in USER_IDS:
        cluster.send_request(label, method, f"/users/{user_id}/{name}", session=user_id)


def test_case(cluster):
    for user_id in USER_IDS:
        call_redis("SET", f"login:{user_id}", 1)
    cluster.run_command("snapshot", "create")
    generation_count = len(cluster.list_generations())
    cluster.start_run()
    send_requests(cluster, "add_coupon", "POST", "coupon")
    send_requests(cluster, "logout", "POST", "logout")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.execute_sql(
            "ALTER TABLE notes RENAME text_0 TO text_1; INSERT INTO notes DEFAULT VALUES"
        )
        wait_until(
            lambda: len(cluster.list_generations()) > generation_count, "a generation", 120, 0.3
        )
    send_requests(cluster, "coupon", "GET", "coupon")
    send_requests(cluster, "login", "GET", "login")
    outcomes = cluster.finish_run()
    return [{"mismatch": len(USER_IDS)}] * 2, [dict(outcomes[it]) for it in ("coupon", "login")]


case.run_test(test_case)

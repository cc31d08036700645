"""LEDGER-8: a session that moves to a newer generation lacks the candidate's value of a Redis key that a rule ignores.

Trigger:  The candidate stores an amount in Redis in another encoding, so an `ignore` rule covers that key. It stores a wrong
          amount, which only a read can show. Production renames a column, so the sessions move. They read it.
Expected: Each read is a mismatch, because the candidate reads its own value (P4).
Actual:   Each read matches, and the gate passes.
Cause:    `record_key_differences` (crates/replay/src/engine/request/session_rows.rs) logs only keys that
          `list_side_differences` names, which omits ignored fields.
Control:  No column is renamed.
"""

from node_cluster import IS_CONTROL_RUN, wait_until
from redis_nodes import RedisCase, call_redis

USER_IDS = range(71000, 71010)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy="""
shared.keep = ["body.points"]
inbound."POST /users/{id}/points".keep = ["path.id"]
inbound."GET /users/{id}/points".keep = ["path.id"]
table.notes.keep = ["id"]
redis."points:{id}".keep = ["key.id", "value"]
""",
    settings={"compare.rule": '[{ action = "ignore", field = "*points:*", reason = "Encoding" }]'},
)


@case.add_route("POST /users/{id}/points")
def set_points(request):
    call_redis(
        "SET", f"points:{request.path_parameters['id']}", "v2=501" if request.is_regressed else 500
    )
    return {}


@case.add_route("GET /users/{id}/points")
def get_points(request):
    value = call_redis("GET", f"points:{request.path_parameters['id']}") or "0"
    return {"points": int(value.removeprefix("v2="))}


def send_requests(cluster, label, method):
    for user_id in USER_IDS:
        cluster.send_request(label, method, f"/users/{user_id}/points", session=user_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "write", "POST")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.execute_sql(
            "ALTER TABLE notes RENAME text_0 TO text_1; INSERT INTO notes DEFAULT VALUES"
        )
        wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 120, 0.3)
    send_requests(cluster, "read", "GET")
    outcomes = cluster.finish_run()
    return ({"mismatch": len(USER_IDS)}, 1), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

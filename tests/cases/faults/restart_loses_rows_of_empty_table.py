"""LEDGER-3: after a worker's restart, a session lacks its candidate's rows in an `empty_tables` table, and matches.

Trigger:  `login_failures` is in `database.snapshot.empty_tables`. The candidate wrongly records a failure for each
          successful login. The worker restarts, and each session asks whether it is locked out.
Expected: Each read is a mismatch, because the candidate reads its own row (P4).
Actual:   The candidate lacks its row, and each read matches.
Cause:    `list_differences` (crates/replay/src/engine/request/session_rows.rs) logs no difference of a table that the
          change log does not cover, and `restore_session` (restoration.rs) repeats no request that the change log has.
          `try_history` repeats the session only once a request differs.
Control:  The worker does not restart.
"""

from node_cluster import IS_CONTROL_RUN, Case

USER_IDS = range(71000, 71004)
case = Case(
    schema="""
CREATE TABLE users (id int PRIMARY KEY, login_count int DEFAULT 0);
INSERT INTO users SELECT generate_series(71000, 71099);
CREATE TABLE login_failures (user_id int PRIMARY KEY);
""",
    policy="""
shared.keep = ["body.failure_count"]
inbound."POST /users/{id}/login".keep = ["path.id"]
inbound."GET /users/{id}/lockout".keep = ["path.id"]
table."*".keep = ["id", "user_id", "login_count"]
""",
    settings={"database.snapshot.empty_tables": '["login_failures"]'},
)


@case.add_route("POST /users/{id}/login")
def log_in(request):
    user_id = request.path_parameters["id"]
    get_lockout(request)
    request.execute_sql("UPDATE users SET login_count = login_count + 1 WHERE id = %s", user_id)
    if request.is_regressed:
        request.execute_sql("INSERT INTO login_failures VALUES (%s)", user_id)
    return {}


@case.add_route("GET /users/{id}/lockout")
def get_lockout(request):
    statement = "SELECT count(*) AS failure_count FROM login_failures WHERE user_id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def send_requests(cluster, method, name):
    for user_id in USER_IDS:
        cluster.send_request(name, method, f"/users/{user_id}/{name}", session=user_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "POST", "login")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    send_requests(cluster, "GET", "lockout")
    return {"mismatch": len(USER_IDS)}, dict(cluster.finish_run()["lockout"])


case.run_test(test_case)

"""FOLLOWUP-5: a new generation's backfill no longer replaces a value that an uncopied write has outdated.

Trigger:  The candidate's migration adds `profiles` and backfills it from `users.plan`. The candidate writes both, and reads
          `profiles`. A copied request sets the plan. Then a job, which is not copied, sets another, and a generation is cut.
          The same happens to a counter.
Expected: Each read on the new generation matches, since its backfill has both writes.
Control:  No copied request precedes the job.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("CREATE TABLE profiles (id int PRIMARY KEY, plan text)")
    connection.cursor().execute("INSERT INTO profiles SELECT id, plan FROM users")
"""
USER_IDS = range(71000, 71010)
case = Case(
    schema="""
CREATE TABLE users (id int PRIMARY KEY, plan text DEFAULT 'free');
INSERT INTO users SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.plan", "path.id"]
inbound."GET /users/{id}" = {}
inbound."POST /users/{id}" = {}
table.users.keep = ["id", "plan"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*profiles*", reason = "Added" }]',
        "compare.gate.waiver": '[{ kind = "migration_data", name = "users", side = "candidate", reason = "Backfill" }]',
    },
)


@case.add_route("POST /users/{id}")
def start_trial(request):
    for table in ("users", "profiles")[: 1 + request.is_regressed]:
        statement = f"UPDATE {table} SET plan = 'trial' WHERE id = %s"
        request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("GET /users/{id}")
def get_user(request):
    statement = f"SELECT plan FROM {'profiles' if request.is_regressed else 'users'} WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for user_id in USER_IDS:
        cluster.send_request("write", "POST", f"/users/{user_id + 50 * IS_CONTROL_RUN}")
    cluster.wait_for_verdicts()
    cluster.execute_sql("UPDATE users SET plan = 'paid' WHERE id < 71010")
    cluster.run_command("snapshot", "create")
    deadline = time.monotonic() + 90
    while "2 is ready" not in cluster.read_node_output("worker", "worker-1"):
        assert time.monotonic() < deadline, "generation 2 is not ready after 90 s"
        cluster.send_request("start", "GET", "/users/71099")
        time.sleep(1)
    for user_id in USER_IDS:
        cluster.send_request("read", "GET", f"/users/{user_id}")
    outcomes = cluster.finish_run()
    return ({"match": len(USER_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

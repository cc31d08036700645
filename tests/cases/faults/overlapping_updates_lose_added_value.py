"""PROMISE-8: of two overlapping updates of an added column one is lost, also for its own session.

Trigger:  The candidate's migration adds `kitchens.like_total`, which the candidate increments with
          `like_count`, and reads in its place. That is correct. Ann's like commits, and waits 0.4 s for a
          provider. Bob's commits meanwhile, and responds first. Both then read the total. There is one
          partition, and no fault.
Expected: Each read has both likes, and matches.
Actual:   The candidate reads one like from then on. The reads are mismatches, and the gate fails.
Cause:    `wait_for_writers` (crates/replay/src/engine/request/session_rows.rs) waits only for requests that
          have responded before this one's start. So Bob's request runs on a state with Ann's commit, but
          without her value of the added column. Its result is shared as the absolute `ColumnPatch::Added`
          (engine/patch/row.rs), which hides hers, and nothing executes it again.
Control:  Bob's request follows Ann's response.
"""

import json
import threading
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE kitchens ADD like_total int DEFAULT 0")
"""
KITCHEN_IDS = range(71000, 71012)
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, like_count int DEFAULT 0);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.likes", "body.is_slow"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."POST /kitchens/{id}/likes".keep = ["path.id"]
outbound."POST /notifications" = {}
table.kitchens.keep = ["id", "like_count"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*like_total", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/likes")
def add_like(request):
    total = ", like_total = like_total + 1" if request.is_regressed else ""
    statement = f"UPDATE kitchens SET like_count = like_count + 1{total} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    request.call_provider("POST", "/notifications", request.parse_json())
    return {}


@case.add_provider_route("POST /notifications")
def send_notification(request):
    time.sleep(0.4 if request.parse_json()["is_slow"] else 0)
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    column = "like_total" if request.is_regressed else "like_count"
    statement = f"SELECT {column} AS likes FROM kitchens WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for kitchen_id in KITCHEN_IDS:
        target, ann, bob = f"/kitchens/{kitchen_id}", f"ann{kitchen_id}", f"bob{kitchen_id}"
        arguments = "like", "POST", f"{target}/likes", {"is_slow": True}, None, ann
        first_writer = threading.Thread(target=cluster.send_request, args=arguments)
        first_writer.start()
        first_writer.join(None if IS_CONTROL_RUN else 0.15)
        cluster.send_request("like", "POST", f"{target}/likes", {"is_slow": False}, session=bob)
        first_writer.join()
        for session in (ann, bob):
            cluster.send_request("read", "GET", target, session=session)
    outcomes = cluster.finish_run()
    return ({"match": 2 * len(KITCHEN_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

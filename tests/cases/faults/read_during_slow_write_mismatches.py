"""PROMISE-3: a read between another request's commit and its late response blames a correct candidate.

Trigger:  The candidate's migration adds `kitchens.delay_seconds`, which the candidate writes with
          `delay_minutes`, and reads in its place. That is correct. A write commits, and then waits
          5 s for a provider before it responds. Another session reads the row meanwhile. The row has had an
          earlier write in the run. There is one partition, and no fault.
Expected: The reads match, or at least are no mismatches.
Actual:   The candidate gets production's new `delay_minutes` with the earlier write's `delay_seconds`, a row
          that it never had. The reads are mismatches.
Cause:    A request waits only for writers that have responded before its start. `list_substitutions`
          (crates/replay/src/engine/request/unknown_rows.rs) skips a row that has any patch, however old,
          and `check_unknown_rows` waits at most 3 s, and never after two failed waits.
Control:  The provider answers at once.
"""

import json
import threading
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE kitchens ADD delay_seconds int DEFAULT 300")
"""
KITCHEN_IDS = range(71000, 71004)
PROVIDER_LATENCY_SECONDS = 0 if IS_CONTROL_RUN else 5
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, delay_minutes int DEFAULT 5);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.minutes"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."PUT /kitchens/{id}".keep = ["path.id"]
outbound."POST /notifications" = {}
table.kitchens.keep = ["id", "delay_minutes"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*delay_seconds", reason = "Added" }]',
    },
)


@case.add_route("PUT /kitchens/{id}")
def set_delay(request):
    minutes = int(request.parse_json()["minutes"])
    seconds = f", delay_seconds = {minutes * 60}" if request.is_regressed else ""
    statement = f"UPDATE kitchens SET delay_minutes = {minutes}{seconds} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    request.call_provider("POST", "/notifications", {"minutes": minutes})
    return {}


@case.add_route("GET /kitchens/{id}")
def get_delay(request):
    column = "delay_seconds / 60" if request.is_regressed else "delay_minutes"
    statement = f"SELECT {column} AS minutes FROM kitchens WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


@case.add_provider_route("POST /notifications")
def send_notification(request):
    time.sleep(PROVIDER_LATENCY_SECONDS)
    return {}


def test_case(cluster):
    cluster.start_run()
    for kitchen_id in KITCHEN_IDS:
        target = f"/kitchens/{kitchen_id}"
        cluster.send_request("write", "PUT", target, {"minutes": 10})
        arguments = "write", "PUT", target, {"minutes": 25}
        writer = threading.Thread(target=cluster.send_request, args=arguments)
        writer.start()
        time.sleep(0.3)
        cluster.send_request("read", "GET", target)
        writer.join()
    outcomes = cluster.finish_run()
    return 0, outcomes["read"]["mismatch"]


case.run_test(test_case)

"""PROMISE-7: sessions on different generations miss each other's recent writes, so a regression matches.

Trigger:  The candidate's migration adds `kitchens.delay_seconds`. The candidate writes a wrong value there,
          and reads that column unless it is NULL. A session begins, and a routine generation is cut. After
          that, the session sets delays, and new sessions read each 0.2 s later. There is one partition, and
          no fault.
Expected: Each read is a mismatch.
Actual:   Nearly all reads match.
Cause:    Each generation has its own engine, and gets another's differences only once they are committed.
          Nothing waits for that: `follow_commits` (crates/replay/src/engine/difference_feed.rs) ignores the
          cursor and the notices of its own partition. Unlike in FAULT-4, the writes follow the generation.
Control:  No generation is cut.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, wait_until

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE kitchens ADD delay_seconds int")
"""
KITCHEN_IDS = range(71000, 71012)
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, delay_minutes int DEFAULT 5);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.minutes"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."PUT /kitchens/{id}".keep = ["path.id"]
table.kitchens.keep = ["id", "delay_minutes"]
""",
    settings={"service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
)


@case.add_route("PUT /kitchens/{id}")
def set_delay(request):
    minutes = int(request.parse_json()["minutes"])
    seconds = f", delay_seconds = {minutes * 600}" if request.is_regressed else ""
    statement = f"UPDATE kitchens SET delay_minutes = {minutes}{seconds} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("GET /kitchens/{id}")
def get_delay(request):
    column = "delay_minutes"
    if request.is_regressed:
        column = "coalesce(delay_seconds / 60, delay_minutes)"
    statement = f"SELECT {column} AS minutes FROM kitchens WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("browse", "GET", "/kitchens/71099", session="owner")
    if not IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
        time.sleep(2)
        cluster.send_request("browse", "GET", "/kitchens/71099")
        wait_until(
            lambda: "generation 2 is ready" in cluster.read_node_output("worker", "worker-1"),
            "the engine of generation 2",
        )
    cluster.wait_for_verdicts()
    for kitchen_id in KITCHEN_IDS:
        target = f"/kitchens/{kitchen_id}"
        cluster.send_request("write", "PUT", target, {"minutes": 25}, session="owner")
        time.sleep(0.2)
        cluster.send_request("read", "GET", target)
    return {"mismatch": len(KITCHEN_IDS)}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

"""PROMISE-2: two sessions draw the same serial key for an added table, and one row is lost.

Trigger:  The candidate's migration adds `visits` with a serial key. The candidate inserts a row there with
          each increment of `kitchens.visit_count`, and counts those rows in its place. That is correct. The
          run has two partitions, but one is enough. Each kitchen gets one visit, without any overlap or
          fault. Once all visits have verdicts, other sessions read the counts.
Expected: Each read counts one visit, and matches.
Actual:   The candidate counts none for some kitchens. Those reads are `not_reproduced` or mismatches, and
          the gate fails.
Cause:    All sessions draw from one reserved range, at the `sequence_offset` that they know of when they
          start. `apply_difference` (crates/replay/src/engine/session.rs) and `import_difference`
          (engine/shared_rows.rs) do not share a row whose key is taken. `may_lack_value` (request/
          unknown_rows.rs) blames the candidate if the reader's own session has a row in that table.
Control:  The table's key is `kitchen_id`.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

COLUMNS = (
    "kitchen_id int PRIMARY KEY" if IS_CONTROL_RUN else "id serial PRIMARY KEY, kitchen_id int"
)
MIGRATION = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "CREATE TABLE visits ({COLUMNS} REFERENCES kitchens)")
"""
KITCHEN_IDS = range(71000, 71040)
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, visit_count int DEFAULT 0);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.total"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."POST /kitchens/{id}/visits".keep = ["path.id"]
table.kitchens.keep = ["id", "visit_count"]
""",
    settings={
        "replay.sandboxes_per_shard": 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*visits*", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/visits")
def add_visit(request):
    statement = "UPDATE kitchens SET visit_count = visit_count + 1 WHERE id = {0}"
    if request.is_regressed:
        statement += "; INSERT INTO visits (kitchen_id) VALUES ({0})"
    request.execute_sql(statement.format(int(request.path_parameters["id"])))
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    statement = "SELECT visit_count AS total FROM kitchens WHERE id = %s"
    if request.is_regressed:
        statement = "SELECT count(*)::int AS total FROM visits WHERE kitchen_id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for index, kitchen_id in enumerate(KITCHEN_IDS):
        target = f"/kitchens/{kitchen_id}/visits"
        cluster.send_request("visit", "POST", target, session=f"user{index}")
        time.sleep(0.1)
    cluster.wait_for_verdicts()
    for index, kitchen_id in enumerate(reversed(KITCHEN_IDS)):
        cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}", session=f"user{index}")
    outcomes = cluster.finish_run()
    return ({"match": len(KITCHEN_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

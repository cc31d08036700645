"""PROMISE-1: an added column that several sessions increment loses increments, without any fault.

Trigger:  The candidate's migration adds `kitchens.like_total`, which the candidate increments with
          `like_count`, and reads in its place. That is correct. The run has two partitions. Four sessions
          like a kitchen, one after the other and without any overlap, and then each reads the total.
Expected: Each read has all four likes, and matches.
Actual:   The candidate reads a smaller total, which can lack the session's own like. Those reads are
          mismatches, and the gate fails.
Cause:    After a route's first checked match, `check_late_rows` (crates/replay/src/engine/request/
          late_rows.rs) lets its writes run before the other partitions' earlier ones. The write's absolute
          value is shared as `ColumnPatch::Added`. `check_further_rows` (request/deferred_rows.rs) then sees
          `has_other_values`, but an update is not `is_replaceable`, so it discards the right value and
          records no dependence.
Control:  The run has one partition.
"""

import json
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
shared.keep = ["body.likes"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."POST /kitchens/{id}/likes".keep = ["path.id"]
table.kitchens.keep = ["id", "like_count"]
""",
    settings={
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*like_total", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/likes")
def add_like(request):
    total = ", like_total = like_total + 1" if request.is_regressed else ""
    statement = f"UPDATE kitchens SET like_count = like_count + 1{total} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    column = "like_total" if request.is_regressed else "like_count"
    statement = f"SELECT {column} AS likes FROM kitchens WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for label, method, suffix in (("like", "POST", "/likes"), ("read", "GET", "")):
        for kitchen_id in KITCHEN_IDS:
            for name in ("ann", "bob", "cleo", "dev"):
                target, session = f"/kitchens/{kitchen_id}{suffix}", f"{name}{kitchen_id}"
                cluster.send_request(label, method, target, session=session)
                time.sleep(0.1)
        cluster.wait_for_verdicts()
    outcomes = cluster.finish_run()
    return ({"match": 4 * len(KITCHEN_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

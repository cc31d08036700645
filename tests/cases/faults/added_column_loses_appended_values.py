"""PROMISE-1: two partitions' updates of one added value lose one, if that is no integer counter.

Trigger:  The candidate's migration adds `kitchens.stars` and the table `kitchen_totals`. With each like, the candidate
          appends a star to the first, and adds 1 to the second with an upsert. It reads either in place of `like_count`,
          which is correct. The run has two partitions. Four sessions like a kitchen in turn, and then each reads it.
Expected: Each read has all four likes, and matches.
Actual:   The candidate reads fewer likes. Those reads are mismatches, and the gate fails.
Cause:    A write did not wait for the other partition's earlier ones, and its result was shared as an absolute value.
Control:  The run has one partition.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE kitchens ADD stars text DEFAULT ''")
    connection.cursor().execute("CREATE TABLE kitchen_totals (id int PRIMARY KEY, total int)")
"""
KITCHEN_IDS = {"stars": range(71000, 71006), "totals": range(71050, 71056)}
RULES = [
    f'{{ action = "accept", field = "{field}", reason = "Added" }}'
    for field in ("*stars", "*kitchen_totals*")
]
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, like_count int DEFAULT 0);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.likes", "path.id"]
inbound."GET /stars/{id}" = {}
inbound."POST /stars/{id}" = {}
inbound."GET /totals/{id}" = {}
inbound."POST /totals/{id}" = {}
table.kitchens.keep = ["id", "like_count"]
""",
    settings={
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": f"[{', '.join(RULES)}]",
    },
)
READ_STATEMENT = "SELECT like_count AS likes FROM kitchens WHERE id = %s"


def add_like(request, assignment=""):
    statement = f"UPDATE kitchens SET like_count = like_count + 1{assignment} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("POST /stars/{id}")
def add_star(request):
    return add_like(request, ", stars = stars || '*'" if request.is_regressed else "")


@case.add_route("POST /totals/{id}")
def add_to_total(request):
    if request.is_regressed:
        request.execute_sql(
            "INSERT INTO kitchen_totals VALUES (%s, 1)"
            " ON CONFLICT (id) DO UPDATE SET total = kitchen_totals.total + 1",
            request.path_parameters["id"],
        )
    return add_like(request)


def read_likes(request, candidate_statement):
    statement = candidate_statement if request.is_regressed else READ_STATEMENT
    return request.execute_sql(statement, request.path_parameters["id"])[0]


@case.add_route("GET /stars/{id}")
def count_stars(request):
    return read_likes(request, "SELECT length(stars) AS likes FROM kitchens WHERE id = %s")


@case.add_route("GET /totals/{id}")
def get_total(request):
    return read_likes(request, "SELECT total AS likes FROM kitchen_totals WHERE id = %s")


def test_case(cluster):
    cluster.start_run()
    for method in ("POST", "GET"):
        for route, kitchen_ids in KITCHEN_IDS.items():
            for kitchen_id in kitchen_ids:
                for name in ("ann", "bob", "cleo", "dev"):
                    target, session = f"/{route}/{kitchen_id}", f"{name}{kitchen_id}"
                    cluster.send_request(f"{method} {route}", method, target, session=session)
                    time.sleep(0.05)
        cluster.wait_for_verdicts()
    outcomes = cluster.finish_run()
    expected = {route: {"match": 4 * len(ids)} for route, ids in KITCHEN_IDS.items()}
    actual = {route: dict(outcomes[f"GET {route}"]) for route in KITCHEN_IDS}
    return (expected, 0), (actual, cluster.check_gate())


case.run_test(test_case)

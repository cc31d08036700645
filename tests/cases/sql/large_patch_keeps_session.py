"""LIMIT-7: a session reads its own writes after more than 4,096 patched rows.

Trigger:  One request inserts 5,000 rows into `lines`, whose added column the candidate fills, and 5,000 into
          `drafts`, which the change log does not cover. Its session then sums each.
Expected: Every request matches (P4).
Control:  It inserts 50 rows into each.
Needs:    psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

ROW_COUNT = 50 if IS_CONTROL else 5000
SERIES = f"FROM generate_series(1, {ROW_COUNT}) AS id"
case = DatabaseCase(
    schema="""
CREATE TABLE lines (id int PRIMARY KEY, price int);
CREATE TABLE drafts (id int PRIMARY KEY, price int);
""",
    migration="ALTER TABLE lines ADD cents int",
    policy="""
shared.keep = ["header.x-request-id", "body.total"]
inbound."POST /imports" = {}
inbound."GET /lines" = {}
inbound."GET /drafts" = {}
table."*".keep = ["id", "price"]
""",
    settings={"replay.candidate": '"v2"', "database.snapshot.empty_tables": '["drafts"]'},
)


@case.add_route("POST /imports")
def import_lines(request):
    added_value = ", id * 100" if request.is_regressed else ""
    request.execute_sql(f"INSERT INTO lines SELECT id, id{added_value} {SERIES}")
    request.execute_sql(f"INSERT INTO drafts SELECT id, id {SERIES}")
    return {}


@case.add_route("GET /{table}")
def sum_prices(request):
    table = request.path_parameters["table"]
    column = "cents / 100" if request.is_regressed and table == "lines" else "price"
    return dict(request.execute_sql(f"SELECT sum({column}) AS total FROM {table}")[0])


def test_case(cluster):
    cluster.send_request("write", "POST", "/imports", {}, session="importer")
    for table in ("lines", "drafts"):
        cluster.send_request(table, "GET", f"/{table}", session="importer")
    match_count = sum(counts["match"] for counts in cluster.replay_traffic("v2").values())
    return match_count == len(cluster.labels), (
        f"expected: {len(cluster.labels)} correct requests match; actual: {match_count} match"
    )


case.run_test(test_case)

"""LIMIT-7: a session reads its own writes after a `TRUNCATE`.

Trigger:  A session adds a row, empties the tables, adds another row, and counts after each step. `items` is logged,
          and the candidate adds an accepted further row there. `drafts` is not logged. `copies` is a backfilled
          table of the candidate's migration, which it counts in the place of production's `originals`.
Expected: Every request matches (P4).
Control:  The tables are emptied with `DELETE`.
Needs:    psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

COLUMNS = "id int PRIMARY KEY"
case = DatabaseCase(
    schema="".join(f"CREATE TABLE {name} ({COLUMNS});" for name in ("items", "drafts", "originals"))
    + "INSERT INTO originals VALUES (7001), (7002); INSERT INTO items VALUES (7001)",
    migration=f"CREATE TABLE copies ({COLUMNS}); INSERT INTO copies TABLE originals",
    policy="""
shared.keep = ["header.x-request-id", "body.id", "body.item_count", "body.draft_count", "body.original_count"]
inbound."POST /rows" = {}
inbound."DELETE /rows" = {}
inbound."GET /rows" = {}
table."*".keep = ["id"]
""",
    settings={
        "replay.candidate": '"v2"',
        "database.snapshot.empty_tables": '["drafts"]',
        "compare.rule": '[{ action = "accept", field = "copies *", reason = "New table" },'
        ' { action = "accept", field = "items *", reason = "Further rows" }]',
    },
)


def list_tables(request):
    return ["items", "drafts", "originals"] + ["copies"] * request.is_regressed


@case.add_route("POST /rows")
def add_rows(request):
    row_id = int(request.parse_json()["id"])
    statements = [f"INSERT INTO {name} VALUES ({row_id})" for name in list_tables(request)]
    statements += [f"INSERT INTO items VALUES (-{row_id})"] * request.is_regressed
    request.execute_sql(";".join(statements))
    return {}


@case.add_route("DELETE /rows")
def remove_rows(request):
    command = "DELETE FROM" if IS_CONTROL else "TRUNCATE"
    request.execute_sql(";".join(f"{command} {name}" for name in list_tables(request)))
    return {}


@case.add_route("GET /rows")
def count_rows(request):
    # The candidate counts its further rows, so that one which outlasts the truncation shows.
    items = "count(*) FROM items WHERE id > 0"
    if request.is_regressed:
        items = "count(*) FILTER (WHERE id < 0) + count(*) FILTER (WHERE id = 7001) FROM items"
    [row] = request.execute_sql(
        f"SELECT (SELECT {items}) AS item_count, (SELECT count(*) FROM drafts) AS draft_count,"
        f" (SELECT count(*) FROM {list_tables(request)[-1]}) AS original_count"
    )
    return dict(row)


def test_case(cluster):
    for method, body in (("POST", {"id": 7100}), ("DELETE", None), ("POST", {"id": 7101})):
        cluster.send_request("write", method, "/rows", body, session="importer")
        cluster.send_request("read", "GET", "/rows", session="importer")
    match_count = sum(counts["match"] for counts in cluster.replay_traffic("v2").values())
    return match_count == len(cluster.labels), (
        f"expected: {len(cluster.labels)} correct requests match; actual: {match_count} match"
    )


case.run_test(test_case)

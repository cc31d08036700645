"""STALE-1: another partition's read of a column that was written on the snapshot is a mismatch.

Trigger: the candidate's migration adds a CHECK to `notes`, which production violates, and the column `tags.size`.
A staff session creates tags in requests that read `notes`, and so run on the snapshot. Sessions of both partitions
then read the sizes. The candidate is correct.
Expected: no read is a mismatch or `not_reproduced`.
With --control, the run has one partition.
"""

import json

import psycopg2

from cluster import IS_CONTROL, SYSTEM_PYTHON
from verdict_cluster import Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE notes ADD CHECK (id < 100); ALTER TABLE tags ADD size int")
"""
TAG_IDS = range(70000, 70006)
case = Case(
    policy="""
[inbound."POST /tags"]
keep = ["request.id"]
[inbound."GET /tags/{id}"]
keep = ["path.id", "response.size"]
[table."*"]
keep = ["id"]
""",
    schema="CREATE TABLE notes (id int PRIMARY KEY); CREATE TABLE tags (id int PRIMARY KEY);",
    settings={
        "replay.candidate": '"v2"',
        "replay.sandboxes_per_shard": 1 if IS_CONTROL else 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
    },
)


@case.add_route("POST /tags")
def create_tag(request):
    size = ", 3" if request.is_regressed else ""
    statement = (
        f"INSERT INTO tags SELECT %s{size} WHERE NOT EXISTS (SELECT FROM notes WHERE id = 0)"
    )
    request.execute_sql(statement, request.parse_json()["id"])
    return {}


@case.add_route("GET /tags/{id}")
def get_tag(request):
    statement = f"SELECT {'size' if request.is_regressed else '3 AS size'} FROM tags WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    with psycopg2.connect(cluster.database_url) as connection:
        connection.cursor().execute("INSERT INTO notes VALUES (100)")
    for tag_id in TAG_IDS:
        cluster.send_request("tag", "POST", "/tags", {"id": tag_id}, session="staff")
    for tag_id in TAG_IDS:
        cluster.send_request("read", "GET", f"/tags/{tag_id}", session=f"customer{tag_id}")
    outcomes = cluster.replay_traffic("v2")
    actual = {label: dict(counts) for label, counts in outcomes.items()}
    expected = {"tag": {"match": len(TAG_IDS)}, "read": {"inconclusive:state": len(TAG_IDS)}}
    return actual == expected, f"expected: {expected}; actual: {actual}"


case.run_test(test_case)

"""CLOCKED-6: `test` gives a correct candidate a mismatch for an added column whose writer is outside the file.

Trigger: the candidate's migration adds `items.total_cents`, which it writes and reads correctly. A staff session
creates the rows, and only the session that reads them is exported. Every request of the run matches.
Expected: the file has the staff session too, and every request of the test matches.
Cause: a test had no check for a missing writer, and `export` added none.
With --control, the staff session is exported too.
"""

import json

from cluster import IS_CONTROL, SYSTEM_PYTHON, get_label
from verdict_cluster import Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE items ADD total_cents int")
"""
case = Case(
    policy="""
[inbound."POST /items"]
keep = ["request.id"]
[inbound."GET /items/{id}"]
keep = ["path.id", "response.total_cents"]
[table.items]
keep = ["id", "price_cents"]
""",
    schema="CREATE TABLE items (id int PRIMARY KEY, price_cents int);",
    settings={
        "replay.candidate": '"v2"',
        "replay.sandboxes_per_shard": 1,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
    },
)


@case.add_route("POST /items")
def create_item(request):
    values = (request.parse_json()["id"], 850) + (850,) * request.is_regressed
    request.execute_sql("INSERT INTO items VALUES %s", values)
    return {}


@case.add_route("GET /items/{id}")
def get_item(request):
    column = "total_cents" if request.is_regressed else "price_cents"
    statement = f"SELECT {column} AS total_cents FROM items WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    for item_id in range(1000, 1003):
        cluster.send_request("create", "POST", "/items", {"id": item_id}, session="staff")
        cluster.send_request("read", "GET", f"/items/{item_id}", session="customer")
    run_outcomes = dict(cluster.replay_traffic("v2")["read"])
    sessions = {it["session"] for it in cluster.verdicts if IS_CONTROL or get_label(it) == "read"}
    arguments = [f"--session={session}" for session in sessions]
    print(cluster.run_command("export", *arguments, "--all-tables", "--output", "sample"))
    verdicts = json.loads(cluster.run_command("test", "sample", "--json"))["verdicts"]
    return run_outcomes == {"match": 3} and verdicts["match"] == 6, (
        f"expected: 6 matches; actual: {run_outcomes} in the run, {verdicts} in the test"
    )


case.run_test(test_case)

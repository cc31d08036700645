"""AUDIT-5: a rare wrong value in an added column matches if another partition reads it before its writer's commit.

Trigger: the candidate's migration adds `items.total_cents`, which it reads with a fallback for NULL. After a correct
row has been read and has matched, it writes a wrong one. Sessions of both partitions read that at once.
Expected: every read of the wrong row is a mismatch.
Cause: a route's matches wait for other partitions only once a shared row has caused a mismatch on it.
With --control, the run has one partition.
"""

import json

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE items ADD total_cents int")
"""
CORRECT_ID, WRONG_ID, READ_COUNT = 1000, 1001, 6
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
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
    },
)


@case.add_route("POST /items")
def create_item(request):
    item_id = request.parse_json()["id"]
    values = (item_id, 850) + (8 if item_id == WRONG_ID else 850,) * request.is_regressed
    request.execute_sql("INSERT INTO items VALUES %s", values)
    return {}


@case.add_route("GET /items/{id}")
def get_item(request):
    expression = "coalesce(total_cents, price_cents)" if request.is_regressed else "price_cents"
    statement = f"SELECT {expression} AS total_cents FROM items WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for label, item_id in (("correct", CORRECT_ID), ("wrong", WRONG_ID)):
        cluster.send_request("create", "POST", "/items", {"id": item_id}, session="staff")
        for index in range(READ_COUNT):
            cluster.send_request(label, "GET", f"/items/{item_id}", session=f"customer{index}")
        cluster.wait_for_verdicts()
    return {"mismatch": READ_COUNT}, dict(cluster.finish_run()["wrong"])


case.run_test(test_case)

"""TIMELINE-8: a correct sum of an added column is a mismatch if the writer of one row was not copied.

Trigger: the candidate's migration adds `items.total_cents`, which it writes and sums correctly. One of two rows is
created by a request that bypasses the gateway. The sum is read 3 s later, when that row no longer counts as recent.
Expected: no mismatch.
Cause: only the rows that are recent or that a message mentions get substitutes.
With --control, both requests pass the gateway.
"""

import json
import time

from cluster import IS_CONTROL, SYSTEM_PYTHON, send_request
from verdict_cluster import Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE items ADD total_cents int")
"""
case = Case(
    policy="""
[inbound."POST /items"]
keep = ["request.id"]
[inbound."GET /revenue"]
keep = ["response.total_cents"]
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


@case.add_route("GET /revenue")
def get_revenue(request):
    column = "total_cents" if request.is_regressed else "price_cents"
    return dict(request.execute_sql(f"SELECT sum({column}) AS total_cents FROM items")[0])


def test_case(cluster):
    cluster.send_request("create", "POST", "/items", {"id": 70001})
    if IS_CONTROL:
        cluster.send_request("create", "POST", "/items", {"id": 70002})
    else:
        send_request(cluster.ports["service"], "POST", "/items", {"id": 70002})
    time.sleep(3)
    cluster.send_request("sum", "GET", "/revenue")
    return cluster.check_unchanged("v2")


case.run_test(test_case)

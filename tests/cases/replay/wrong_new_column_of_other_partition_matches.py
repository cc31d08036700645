"""AUDIT-5: a wrong value in a new column matches if only another partition reads it.

Trigger: the candidate's migration adds `items.total_cents` to a table with a composite key. It writes a hundredth of
the right value, and reads the column with a fallback for NULL. One session writes each row, and sessions of both
partitions read it 50 ms later.
With --control, the run has one partition.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE items ADD total_cents int")
"""
case = Case(
    policy="""
[inbound."POST /items"]
keep = ["request.order_id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.items]
keep = ["order_id", "line_number", "price_cents"]
""",
    schema="CREATE TABLE items (order_id int, line_number int, price_cents int, PRIMARY KEY (order_id, line_number));",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
    },
)


@case.add_route("POST /items")
def create_item(request):
    values = (request.parse_json()["order_id"], 1, 850)
    request.execute_sql("INSERT INTO items VALUES %s", values + (8,) * request.is_regressed)
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    expression = "coalesce(total_cents, price_cents)" if request.is_regressed else "price_cents"
    statement = f"SELECT {expression} AS total_cents FROM items WHERE order_id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1020):
        cluster.send_request("create", "POST", "/items", {"order_id": order_id}, session="staff")
        time.sleep(0.05)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=f"customer{order_id}")
    return {"mismatch": 20}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

"""PATCH-1: an executor omits a parent table, keeps its child rows, and blames a correct candidate.

Trigger: no fault. The candidate's migration adds `orders.kind` as NOT NULL, which has a waiver. Its
`GET /orders/{id}/items` joins `orders`, which the foreign key makes equivalent. A customer creates
each order, and a staff session reads its items. With --control, the column is nullable.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD kind int NOT NULL")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /orders/{id}/items"]
keep = ["path.id", "response.quantity"]
[table.orders]
keep = ["id"]
[table.items]
keep = ["order_id", "quantity"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE items (order_id int PRIMARY KEY REFERENCES orders, quantity int);
""",
    settings={
        "service.v2.migration_command": json.dumps(
            [
                SYSTEM_PYTHON,
                "-c",
                MIGRATION.replace(" NOT NULL", "") if IS_CONTROL_RUN else MIGRATION,
            ]
        ),
        "compare.gate.waiver": '[{ kind = "migration_schema", name = "*", reason = "Reviewed" }]',
    },
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    values = (order_id, 1) if request.is_regressed else (order_id,)
    statement = "INSERT INTO orders VALUES %s; INSERT INTO items VALUES (%s, 3)"
    request.execute_sql(statement, values, order_id)
    return {}


@case.add_route("GET /orders/{id}/items")
def count_items(request):
    source = "items JOIN orders ON orders.id = order_id" if request.is_regressed else "items"
    statement = f"SELECT coalesce(sum(quantity), 0) AS quantity FROM {source} WHERE order_id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(70000, 70015):
        cluster.send_request("create", "POST", "/orders", {"id": order_id})
        time.sleep(0.5)
        cluster.send_request("read", "GET", f"/orders/{order_id}/items")
    match_count = cluster.finish_run()["read"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 15, "gate_exit_status": 0}, actual


case.run_test(test_case)

"""PATCH-11: once a table's changes are refused, a mismatch on another table becomes a match.

Trigger: no fault. The candidate's migration adds `notes.kind` as NOT NULL, and production inserts one note.
No route uses that table. The candidate's `GET /orders/{id}` answers 500 once another writer has assigned a
courier. With --control, production inserts no note.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE notes ADD kind int NOT NULL")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.id"]
[table.orders]
keep = ["id", "courier_id"]
[table.notes]
keep = ["id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, courier_id int);
CREATE TABLE notes (id int PRIMARY KEY);
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.gate.waiver": '[{ kind = "migration_schema", name = "*", reason = "Reviewed" }]',
    },
)


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (%s)", request.parse_json()["id"])
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    statement = "SELECT * FROM orders WHERE id = %s"
    (order,) = request.execute_sql(statement, request.path_parameters["id"])
    if request.is_regressed and order["courier_id"]:
        return Response({}, 500)
    return {"id": order["id"]}


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql("INSERT INTO notes VALUES (1)")
    order_ids = range(70000, 70020)
    for order_id in order_ids:
        cluster.send_request("order", "POST", "/orders", {"id": order_id}, session=order_id)
    cluster.execute_sql("UPDATE orders SET courier_id = 4")
    time.sleep(2)
    for order_id in order_ids:
        cluster.send_request("wrong", "GET", f"/orders/{order_id}", session=order_id)
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

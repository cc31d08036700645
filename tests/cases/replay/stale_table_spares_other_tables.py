"""PATCH-11: only the requests that use a table whose change the migrated schema refuses leave production's rows.

Trigger: the candidate's migration adds a CHECK to `notes`, and another writer assigns couriers to all orders in the
transaction that violates it. The candidate's `GET /orders/{id}` answers 500 for an order with a courier. Each session
also counts its order with the notes, for which the snapshot needs the session's earlier insert. It then tags the
order in a request that reads `notes`, and reads the tag, which the candidate keeps in an added column.
With --control, the note satisfies the CHECK.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE notes ADD CHECK (id < 100); ALTER TABLE tags ADD size int")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."POST /tags"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.id"]
[inbound."GET /counts/{id}"]
keep = ["path.id", "response.count"]
[inbound."GET /tags/{id}"]
keep = ["path.id", "response.size"]
[table."*"]
keep = ["id", "courier_id"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, courier_id int);
CREATE TABLE notes (id int PRIMARY KEY);
CREATE TABLE tags (id int PRIMARY KEY);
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


@case.add_route("GET /counts/{id}")
def count_orders(request):
    statement = "SELECT count(*) FROM orders LEFT JOIN notes ON notes.id = 0 WHERE orders.id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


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
    cluster.start_run()
    order_ids = range(70000, 70005)
    for order_id in order_ids:
        cluster.send_request("order", "POST", "/orders", {"id": order_id}, session=order_id)
    note_id = 1 if IS_CONTROL_RUN else 100
    cluster.execute_sql(f"UPDATE orders SET courier_id = 4; INSERT INTO notes VALUES ({note_id})")
    time.sleep(1)
    for order_id in order_ids:
        cluster.send_request("count", "GET", f"/counts/{order_id}", session=order_id)
        cluster.send_request("tag", "POST", "/tags", {"id": order_id}, session=order_id)
        cluster.send_request("size", "GET", f"/tags/{order_id}", session=order_id)
        cluster.send_request("wrong", "GET", f"/orders/{order_id}", session=order_id)
    verdicts = cluster.finish_run()
    expected = {label: {"match": 5} for label in ("order", "count", "tag", "size")}
    actual = {label: dict(counts) for label, counts in verdicts.items()}
    return {**expected, "wrong": {"mismatch": 5}}, actual


case.run_test(test_case)

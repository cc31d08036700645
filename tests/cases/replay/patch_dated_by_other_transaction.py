"""LEDGER-10: an executor takes a later transaction for the request's own, and withholds its patch.

Trigger: no fault. The candidate's migration adds `items.fee_cents`, which it writes in `POST /items`
and reads in the session's next request. While the write is in flight, another writer takes 3 of the
same stock, and it returns them after the read. With --control, it returns 5.
"""

import json
import threading
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE items ADD fee_cents int")
"""
case = Case(
    policy="""
[inbound."POST /items/{id}"]
keep = ["path.id"]
[inbound."GET /items/{id}"]
keep = ["path.id", "response.fee_cents"]
[table.dishes]
keep = ["id", "stock"]
[table.items]
keep = ["id"]
""",
    schema="""
CREATE TABLE dishes (id int PRIMARY KEY, stock int);
INSERT INTO dishes SELECT generate_series(500, 599), 90;
CREATE TABLE items (id int PRIMARY KEY);
""",
    settings={
        "replay.call_window": '"5s"',
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
    },
)


@case.add_route("POST /items/{id}")
def add_item(request):
    time.sleep(0.4)
    dish_id = request.path_parameters["id"]
    request.execute_sql("UPDATE dishes SET stock = stock - 1 WHERE id = %s", dish_id)
    request.execute_sql("INSERT INTO items VALUES %s", (dish_id, *[490] * request.is_regressed))
    return {}


@case.add_route("GET /items/{id}")
def get_item(request):
    expression = "fee_cents" if request.is_regressed else "490"
    statement = f"SELECT {expression} AS fee_cents FROM items WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    def add_stock(dish_id, count):
        cluster.execute_sql(f"UPDATE dishes SET stock = stock + {count} WHERE id = {dish_id}")

    cluster.start_run()
    for dish_id in range(500, 510):
        threading.Timer(0.1, add_stock, (dish_id, -3)).start()
        cluster.send_request("write", "POST", f"/items/{dish_id}", session=dish_id)
        cluster.send_request("read", "GET", f"/items/{dish_id}", session=dish_id)
        time.sleep(0.1)
        add_stock(dish_id, 5 if IS_CONTROL_RUN else 3)
    match_count = cluster.finish_run()["read"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 10, "gate_exit_status": 0}, actual


case.run_test(test_case)

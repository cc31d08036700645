"""PATCH-6: a 500 on another writer's row, whose new column is NULL, is a match.

Trigger: no fault. The candidate's migration adds `orders.paid_cents`, which its `POST /pay` sets with the
status. A payment service also sets the status by SQL, and does not know the column. The candidate's
`GET /orders/{id}` answers 500 for those orders. With --control, no request calls `POST /pay`.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD paid_cents int")
"""
case = Case(
    policy="""
[inbound."POST /pay"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "status", "price_cents"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, status int, price_cents int);
INSERT INTO orders SELECT generate_series(70000, 70099), 0, 850;
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.gate.optional_routes": '["POST /pay"]',
    },
)


@case.add_route("POST /pay")
def pay_order(request):
    assignments = "status = 1, paid_cents = price_cents" if request.is_regressed else "status = 1"
    statement = f"UPDATE orders SET {assignments} WHERE id = %s"
    request.execute_sql(statement, request.parse_json()["id"])
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    statement = "SELECT * FROM orders WHERE id = %s"
    (order,) = request.execute_sql(statement, request.path_parameters["id"])
    column = "paid_cents" if request.is_regressed and order["status"] else "price_cents"
    return {"total_cents": order[column] + 200}


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        for order_id in range(70000, 70010):
            cluster.send_request("pay", "POST", "/pay", {"id": order_id})
        cluster.wait_for_verdicts()
    cluster.execute_sql("UPDATE orders SET status = 1 WHERE id >= 70060")
    time.sleep(1)
    for order_id in range(70060, 70080):
        cluster.send_request("wrong", "GET", f"/orders/{order_id}")
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

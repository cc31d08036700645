"""PATCH-8: a wrong write to a table whose changes the migrated schema refuses is a match.

Trigger: no fault. The candidate's migration adds `orders.kind` as NOT NULL, which has a waiver.
A customer creates each order, and a staff session refunds it. The candidate refunds 100 times the amount.
With --control, the column is nullable.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

CONSTRAINT = "" if IS_CONTROL_RUN else "NOT NULL"
MIGRATION = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD kind int {CONSTRAINT}")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."POST /refunds"]
keep = ["request.id"]
[table.orders]
keep = ["id", "refund_cents"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, refund_cents int);",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.gate.waiver": '[{ kind = "migration_schema", name = "*", reason = "Reviewed" }]',
    },
)


@case.add_route("POST /orders")
def create_order(request):
    values = (request.parse_json()["id"], 0) + ((1,) if request.is_regressed else ())
    request.execute_sql("INSERT INTO orders VALUES %s", values)
    return {}


@case.add_route("POST /refunds")
def refund_order(request):
    statement = "UPDATE orders SET refund_cents = %s WHERE id = %s"
    request.execute_sql(
        statement, 85000 if request.is_regressed else 850, request.parse_json()["id"]
    )
    return {}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(70000, 70015):
        cluster.send_request("create", "POST", "/orders", {"id": order_id})
        time.sleep(0.5)
        cluster.send_request("wrong", "POST", "/refunds", {"id": order_id})
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

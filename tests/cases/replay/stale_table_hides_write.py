"""PATCH-8: a wrong write to a row that the snapshot lacks is a match, because neither side finds the row.

Trigger: the candidate's migration renames a column of `orders`, so it refuses production's inserts. Another writer
creates the orders, and the candidate refunds 100 times the amount. An order of the snapshot needs no refund.
With --control, the migration only adds a column.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

CHANGE = "ADD quantity int" if IS_CONTROL_RUN else "RENAME amount TO quantity"
MIGRATION = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders {CHANGE}")
"""
case = Case(
    policy="""
[inbound."POST /refunds"]
keep = ["request.id"]
[table.orders]
keep = ["id", "refund_cents", "amount"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, refund_cents int, amount int);
INSERT INTO orders VALUES (60000, 850, 1);
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.gate.waiver": '[{ kind = "migration_schema", name = "*", reason = "Reviewed" }]',
    },
)


@case.add_route("POST /refunds")
def refund_order(request):
    statement = "UPDATE orders SET refund_cents = %s WHERE id = %s AND refund_cents = 0"
    amount = 85000 if request.is_regressed else 850
    request.execute_sql(statement, amount, request.parse_json()["id"])
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.execute_sql("INSERT INTO orders SELECT generate_series(70000, 70009), 0, 1")
    time.sleep(1)
    cluster.send_request("repeated", "POST", "/refunds", {"id": 60000})
    for order_id in range(70000, 70010):
        cluster.send_request("wrong", "POST", "/refunds", {"id": order_id})
    verdicts = cluster.finish_run()
    actual = {label: verdicts[label]["match"] for label in ("repeated", "wrong")}
    return ({"repeated": 1, "wrong": 0}, 1), (actual, cluster.check_gate())


case.run_test(test_case)

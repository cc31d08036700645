"""XID-1: a response with a row's `xmin` makes a correct candidate fail the gate.

Trigger: the service returns `xmin` as the row's version, as optimistic locking in Npgsql does. The candidate's request
code is production's. It only has an additive migration of 60 transactions.
Cause: each side's server has its own transaction counter, and only an inserted transaction ID is mapped.
With --control, the response has no version.
"""

import json
import os

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
connection = psycopg2.connect(os.environ["DATABASE_URL"])
for index in range(60):
    with connection:
        connection.cursor().execute(f"CREATE TABLE report_{index} (id int PRIMARY KEY)")
"""
case = Case(
    policy="""
[inbound."POST /payments"]
keep = ["request.id", "response.version"]
[table.orders]
keep = ["id", "status"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, status text);
INSERT INTO orders SELECT generate_series(7100, 7111), 'open';
""",
    settings={"service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
    environment={"HAS_VERSION": str(int(not IS_CONTROL_RUN))},
)


@case.add_route("POST /payments")
def pay_order(request):
    statement = "UPDATE orders SET status = 'paid' WHERE id = %s RETURNING xmin::text AS version"
    [row] = request.execute_sql(statement, request.parse_json()["id"])
    return {"version": int(row["version"])} if os.environ["HAS_VERSION"] == "1" else {}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(7100, 7112):
        cluster.send_request("payment", "POST", "/payments", {"id": order_id})
    return {"match": 12}, dict(cluster.finish_run()["payment"])


case.run_test(test_case)

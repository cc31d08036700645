"""XID-1: the `xmin` of a row that the change log has written differs between the sides.

Trigger:  another writer updates the orders, and a request returns a row's `xmin` as its version. The candidate has
          production's code, and an additive migration of 60 transactions.
Expected: every request matches.
Actual:   no request does.
Baseline: the request itself updates the row.
"""

import json

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_variants
from cluster import SYSTEM_PYTHON
from user_cluster import Case

MIGRATION = """import os, psycopg2
connection = psycopg2.connect(os.environ["DATABASE_URL"])
for index in range(60):
    with connection:
        connection.cursor().execute(f"CREATE TABLE report_{index} (id int PRIMARY KEY)")
"""
STATEMENTS = select_variants(
    baseline="UPDATE orders SET status = 'paid' WHERE id = %s RETURNING xmin::text",
    logged_row="SELECT xmin::text FROM orders WHERE id = %s",
)
case = Case(
    'shared.keep = ["body.id", "body.version"]\ntable.orders.keep = ["id", "status"]'
    + declare_routes(STATEMENTS),
    {**CANDIDATE_V2, "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
    schema="CREATE TABLE orders (id int PRIMARY KEY, status text);"
    "INSERT INTO orders SELECT generate_series(7100, 7111), 'open';",
)


@case.add_route("POST /{label}")
def get_version(request):
    [row] = request.execute_sql(
        STATEMENTS[request.path_parameters["label"]], request.parse_json()["id"]
    )
    return {"version": int(row["xmin"])}


def test_case(cluster):
    cluster.execute_sql("UPDATE orders SET status = 'confirmed'")
    for order_id, label in enumerate(list(STATEMENTS) * 3, 7100):
        cluster.send_request(label, "POST", f"/{label}", {"id": order_id})
    check_outcome(cluster, "match")


case.run_test(test_case)

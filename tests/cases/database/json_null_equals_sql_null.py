"""DATABASE-21: a row with the JSON value `null` in place of SQL NULL is a `match`.

Trigger:  the candidate stores 'null'::jsonb where production's version stores NULL, as an ORM
or a JSON encoder does with
          a nil value. Every `WHERE refund IS NULL` of other services then misses these rows.
Expected: every request is a mismatch, and the gate fails.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    crates/diff/src/channel/rows/mod.rs:24-36. build_value returns Value::Null for both.
Control:  the candidate stores '{}'::jsonb.
"""

import os

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

case = DatabaseCase(
    schema="CREATE TABLE orders (order_id int PRIMARY KEY, refund jsonb);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[table.orders]
keep = ["order_id"]
""",
    environment={"REGRESSED_REFUND": "{}" if IS_CONTROL else "null"},
)


@case.add_route("POST /orders")
def create_order(request):
    refund = os.environ["REGRESSED_REFUND"] if request.is_regressed else None
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s)", request.parse_json()["order_id"], refund
    )
    return Response({})


case.run_test(lambda cluster: check_regression_is_found(cluster, "/orders"))

"""USER-22: the JSON value `null` in a `jsonb` column is a match for SQL's NULL.

Trigger: the control stores NULL for an absent discount. The candidate serializes it, as happens
after a change of ORM or driver, and stores 'null'::jsonb. Every query with `IS NULL`,
`COALESCE` or a partial index then treats those rows differently.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `build_value` (crates/diff/src/channel/rows/mod.rs:25-33) returns `Value::Null` for both.
--control: the candidate stores '{}'::jsonb.
"""

from cluster import IS_CONTROL
from user_cluster import Case

REGRESSED_VALUE = "{}" if IS_CONTROL else "null"
case = Case(
    schema="CREATE TABLE orders (id serial PRIMARY KEY, discount jsonb);",
    policy="""
[inbound."POST /orders"]
[table.orders]
keep = ["id", "discount"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql(
        "INSERT INTO orders (discount) VALUES (%s)",
        REGRESSED_VALUE if request.is_regressed else None,
    )
    return {}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("order", "POST", "/orders", {})
    cluster.check_regression()


case.run_test(test_case)

"""DATABASE-20: if the service runs idempotent DDL as it starts, a regression that one execution has
seen becomes a `match`.

Trigger:  both versions run ALTER TABLE ... ADD COLUMN IF NOT EXISTS at every start, as services
that migrate themselves
          do, and the gate has the waiver that the report proposes for it. The candidate writes
          a wrong amount in a branch that another writer has enabled since the snapshot, so only
          production's state reaches it. There are 12 requests, in a
          replay of a saved range.
Expected: 12 mismatches, or at least no match, and the gate fails.
Actual:   12 matches, and `report --check` exits with 0.
Control:  the service runs no DDL as it starts.
"""

import os
import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found, execute_statement

WAIVER = '[{ kind = "schema_change", name = "ALTER TABLE public.orders", reason = "Idempotent, and run by both versions at each start" }]'
case = DatabaseCase(
    schema="""
CREATE TABLE orders (order_id int PRIMARY KEY, discount int);
INSERT INTO orders SELECT generate_series(7000, 7999), 0;
CREATE TABLE promotions (id int PRIMARY KEY);
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.order_id"]
[table."*"]
keep = ["id", "order_id", "discount"]
""",
    settings={"compare.gate.waiver": WAIVER},
    environment={
        "STARTUP_STATEMENT": "SELECT 1"
        if IS_CONTROL
        else "ALTER TABLE orders ADD COLUMN IF NOT EXISTS discount int"
    },
)
if sys.argv[1:2] == ["--serve"]:
    execute_statement(os.environ["DATABASE_URL"], os.environ["STARTUP_STATEMENT"])


@case.add_route("POST /checkout")
def apply_promotion(request):
    if request.execute_sql("SELECT id FROM promotions"):
        discount = 5000 if request.is_regressed else 500
        request.execute_sql(
            "UPDATE orders SET discount = %s WHERE order_id = %s",
            discount,
            request.parse_json()["order_id"],
        )
    return Response({})


def test_case(cluster):
    cluster.execute_in_production("INSERT INTO promotions VALUES (1)")
    return check_regression_is_found(cluster, "/checkout")


case.run_test(test_case)

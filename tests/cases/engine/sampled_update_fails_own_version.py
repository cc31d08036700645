"""RECHECK-5: a version that updates a row in a random 10% of its requests is often `not_reproduced` against itself.

Trigger:  Each of 6 routes increments a sampled counter for a random 10% of its requests. The candidate is the control.
Expected: `report --check` exits with 0. A correct candidate that chooses at random is not blamed.
Actual:   Some routes have many `not_reproduced` verdicts, and `report --check` exits with 1.
Cause:    Only the control's variation on the same request clears a difference (`find_clearance` in
          `diff/src/clearing.rs`), and the count of rare paths does not clear these requests either.
--control samples by the order's ID.
Needs psycopg2.
"""

import random

from cluster import IS_CONTROL
from verdict_cluster import Case

PATHS = ["checkout", "refund", "tip", "cancel", "reorder", "rate"]
case = Case(
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, view_count int);
INSERT INTO orders SELECT generate_series(7300, 7999), 0;
""",
    policy="""
shared.keep = ["request.order_id"]
table.orders.keep = ["id", "view_count"]
"""
    + "".join(f'[inbound."POST /{path}"]\n' for path in PATHS),
)


def count_view(request):
    order_id = request.parse_json()["order_id"]
    if order_id % 11 == 0 if IS_CONTROL else random.random() < 0.1:
        request.execute_sql(
            "UPDATE orders SET view_count = view_count + 10 WHERE id = %s", order_id
        )
    return {}


for path in PATHS:
    case.add_route(f"POST /{path}")(count_view)


def test_case(cluster):
    for index in range(30 * len(PATHS)):
        path = PATHS[index % len(PATHS)]
        cluster.send_request("order", "POST", f"/{path}", {"order_id": 7300 + index})
    cluster.replay_traffic("v1")
    gate_status = cluster.check_gate()
    return gate_status == 0, f"expected: report --check exits 0; actual: it exits {gate_status}"


case.run_test(test_case)

"""DATABASE-20: a wrong write matches if another writer's commit enabled it during the request.

Trigger:  Each webhook arrives just before its order is inserted, waits, and then marks the order
          as paid if it is not yet. The response is the same on every state. The candidate
          writes a wrong amount.
Expected: No match, and the gate fails.
Actual:   Every request matches.
Control:  The order is inserted before its webhook arrives.
"""

import threading
import time

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

ORDER_IDS = range(7100, 7106)
case = DatabaseCase(
    schema="CREATE TABLE orders (order_id int PRIMARY KEY, paid_cents int);",
    policy="""
[inbound."POST /webhook"]
keep = ["request.order_id"]
[table.orders]
keep = ["order_id", "paid_cents"]
""",
)


@case.add_route("POST /webhook")
def mark_paid(request):
    time.sleep(0.3)
    request.execute_sql(
        "UPDATE orders SET paid_cents = %s WHERE order_id = %s AND paid_cents IS NULL",
        5000 if request.is_regressed else 500,
        request.parse_json()["order_id"],
    )
    return Response({})


def test_case(cluster):
    for order_id in ORDER_IDS:
        insert = threading.Timer(
            0 if IS_CONTROL else 0.1,
            cluster.execute_in_production,
            ("INSERT INTO orders VALUES (%s)", (order_id,)),
        )
        insert.start()
        time.sleep(0.3 * IS_CONTROL)
        cluster.send_request("write", "POST", "/webhook", {"order_id": order_id})
        insert.join()
    [(paid_count,)] = cluster.execute_in_production("SELECT count(paid_cents) FROM orders")
    outcomes = cluster.replay_traffic("v2")["write"]
    return (
        0 < paid_count <= outcomes["mismatch"],
        f"production wrote for {paid_count} requests; the candidate got {dict(outcomes)}",
    )


case.run_test(test_case)

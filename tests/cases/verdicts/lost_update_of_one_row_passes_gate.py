"""M8: a candidate that loses updates under concurrency passes the gate, if only rows show that.

Trigger:  The candidate reads a dish's stock and writes it back later, where the control decrements
          it in one statement. The saved range is replayed as fast as possible. `--control` replays
          production's own version.
Expected: No request is a mismatch, since each is correct alone, and the gate fails for a concurrency
          regression.
Actual:   Every request matches, and the gate passes.
Cause:    Any request that wrote to the table explained the unpaired transactions, and only responses,
          calls and surplus transactions were counted for the sides.
"""

import time

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

case = DatabaseCase(
    schema="CREATE TABLE dishes (id int PRIMARY KEY, stock int); INSERT INTO dishes VALUES (1, 900);",
    policy="""
[inbound."POST /orders"]
[table.dishes]
keep = ["id", "stock"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    if request.is_regressed:
        [dish] = request.execute_sql("SELECT stock FROM dishes")
        time.sleep(0.05)
        request.execute_sql("UPDATE dishes SET stock = %s", dish["stock"] - 1)
    else:
        request.execute_sql("UPDATE dishes SET stock = stock - 1")
    return Response({})


def test_case(cluster):
    for _ in range(90):
        cluster.send_request("order", "POST", "/orders")
    outcomes = cluster.replay_traffic("v1" if IS_CONTROL else "v2")["order"]
    _, output = cluster.check_gate()
    has_regression = "concurrency regression" in output.lower()
    return (
        outcomes["mismatch"] == 0 and has_regression != IS_CONTROL,
        f"{dict(outcomes)}; the gate reports a concurrency regression: {has_regression}",
    )


case.run_test(test_case)

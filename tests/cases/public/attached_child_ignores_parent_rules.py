"""REDRAFT-9: a table that production attaches with `ALTER TABLE ... INHERIT` does not get its parent's rules.

Trigger: the policy keeps `orders.id`. While the follower runs, production attaches the filled `orders_2027` with
`INHERIT orders`, and then updates its rows.
Expected: the child has the rules of `orders` (docs/masking.md), and production's own version matches.
Actual: both sides answer 404 for each of its rows, and `status` has no problem.
Cause: the follower does not reload a table when `Table::ancestors` changes, so its IDs stay tokenized (inferred).
--control: the table inherits from the start.
"""

import time

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

ATTACH = "ALTER TABLE orders_2027 INHERIT orders;"
case = Case(
    policy="""
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, total_cents int);
CREATE TABLE orders_2027 (id int PRIMARY KEY, total_cents int);
INSERT INTO orders_2027 SELECT 710000 + i, 1000 + i FROM generate_series(1, 10) AS i;
"""
    + (ATTACH if IS_CONTROL else ""),
)


@case.add_route("GET /orders/{id}")
def get_order(request):
    rows = request.execute_sql("SELECT * FROM orders WHERE id = %s", request.path_parameters["id"])
    return {"total_cents": rows[0]["total_cents"]} if rows else Response({}, 404)


def test_case(cluster):
    if not IS_CONTROL:
        cluster.execute_sql(ATTACH)
    time.sleep(8)
    cluster.execute_sql("UPDATE orders SET total_cents = total_cents + 100")
    time.sleep(8)
    for order_id in range(710001, 710011):
        cluster.send_request("order", "GET", f"/orders/{order_id}")
    print(cluster.run_command("status"))
    exit_with_result({"match": 10}, dict(cluster.replay_traffic("v1")["order"]))


case.run_test(test_case)

"""TIMELINE-8: a correct sum over a new column is a mismatch if another partition has written some of its rows.

Trigger: the candidate's migration adds `orders.total_cents`, which it writes with each order. It sums that column
in place of the product for the revenue. Customers' sessions are spread over the default two shards.
Cause: the other partition's rows have NULL in the column. `list_substitutions`
(crates/replay/src/engine/request/unknown_rows.rs) tests only rows whose primary key the request mentions.
With --control, the cluster has one shard.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "ALTER TABLE orders ADD total_cents int; UPDATE orders SET total_cents = quantity * price_cents")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id", "request.quantity"]
[inbound."GET /revenue"]
keep = ["response.revenue_cents"]
[table.orders]
keep = ["id", "quantity", "price_cents"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, quantity int, price_cents int);",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "cluster.shard_count": 1 if IS_CONTROL_RUN else 2,
    },
)


@case.add_route("POST /orders")
def create_order(request):
    order = request.parse_json()
    values = (order["id"], order["quantity"], 850)
    if request.is_regressed:
        values += (order["quantity"] * 850,)
    request.execute_sql("INSERT INTO orders VALUES %s", values)
    return {}


@case.add_route("GET /revenue")
def get_revenue(request):
    expression = "total_cents" if request.is_regressed else "quantity * price_cents"
    return dict(request.execute_sql(f"SELECT sum({expression}) AS revenue_cents FROM orders")[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1012):
        cluster.send_request(
            "create", "POST", "/orders", {"id": order_id, "quantity": order_id % 7 + 1}
        )
        time.sleep(0.3)
        cluster.send_request("read", "GET", "/revenue", session="staff")
    return {"match": 12}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

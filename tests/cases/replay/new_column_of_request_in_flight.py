"""AUDIT-5: a correct read of a new column gets no match if the request that wrote it had not responded yet.

Trigger: the candidate's migration adds `orders.total_cents`, which it writes with each order and reads in place of
the price. `POST /orders` calls the provider after its commit, and during that call a session of either partition
reads the order.
With --control, the read follows the response.
"""

import json

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD total_cents int")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "price_cents"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, price_cents int);",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 2,
    },
)


@case.add_route("POST /orders")
def create_order(request):
    values = (request.parse_json()["id"], 850)
    request.execute_sql("INSERT INTO orders VALUES %s", values + (850,) * request.is_regressed)
    request.call_provider("POST", "/checks", {})
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    column = "total_cents" if request.is_regressed else "price_cents"
    statement = f"SELECT {column} AS total_cents FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    def read_order():
        cluster.send_request("read", "GET", f"/orders/{order_id}")

    @case.add_provider_route("POST /checks")
    def check_order(request):
        if not IS_CONTROL_RUN:
            read_order()
        return {}

    cluster.start_run()
    for order_id in range(1000, 1010):
        cluster.send_request("create", "POST", "/orders", {"id": order_id})
        if IS_CONTROL_RUN:
            read_order()
    return {"match": 10}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

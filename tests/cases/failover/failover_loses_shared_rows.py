"""AUDIT-5: after a failover, a correct read of what other sessions wrote to a new table gets no match.

Trigger: the candidate's migration creates `order_totals`, which it fills with each order and reads in place of
`orders`. A rule accepts those rows. Sessions of both partitions create orders, the worker restarts, and other
sessions read them.
With --control, the run has one partition and the worker keeps running.
"""

import json
import signal

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("CREATE TABLE order_totals (id int PRIMARY KEY, total_cents int)")
"""
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, total_cents int);",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
        "compare.rule": '[{ action = "accept", field = "*order_totals*", reason = "A new table" }]',
    },
)


@case.add_route("POST /orders")
def create_order(request):
    for table in ["orders", "order_totals"][: 1 + request.is_regressed]:
        request.execute_sql(f"INSERT INTO {table} VALUES (%s, 850)", request.parse_json()["id"])
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    table = "order_totals" if request.is_regressed else "orders"
    statement = f"SELECT max(total_cents) AS total_cents FROM {table} WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    order_ids = range(1000, 1020)
    for order_id in order_ids:
        cluster.send_request("create", "POST", "/orders", {"id": order_id})
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    for order_id in order_ids:
        cluster.send_request("read", "GET", f"/orders/{order_id}")
    return {"match": 20}, dict(cluster.finish_run()["read"])


case.run_test(test_case)

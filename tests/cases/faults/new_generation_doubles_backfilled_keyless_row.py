"""LEDGER-11: on a new generation, a row that the candidate inserted into an added table without a key appears twice.

Trigger:  The candidate's migration adds a table without a primary key, and backfills it from `orders`. The candidate
          inserts into both, and counts the added table's rows. That is correct. Each kitchen gets one order, and a generation
          is cut, as on every schedule. New sessions count the orders. There is no fault.
Expected: Each read matches with 1 order.
Actual:   The candidate counts 2. Each read is a mismatch, and the gate fails.
Cause:    `may_be_backfilled` (crates/replay/src/engine/restoration/resolver.rs) covers only rows with a key of one column,
          so the shared insert is added beside the migration's copy.
Control:  No generation is cut.
"""

import json

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, wait_until

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("CREATE TABLE added_events AS SELECT kitchen_id FROM orders")
"""
KITCHEN_IDS = range(71000, 71010)
case = Case(
    schema="CREATE TABLE orders (id serial PRIMARY KEY, kitchen_id int);",
    policy="""
shared.keep = ["body.count"]
inbound."GET /kitchens/{id}/orders".keep = ["path.id"]
inbound."POST /kitchens/{id}/orders".keep = ["path.id"]
table.orders.keep = ["id", "kitchen_id"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*added_*", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/orders")
def add_order(request):
    statement = "INSERT INTO orders (kitchen_id) VALUES ({0});"
    statement += "INSERT INTO added_events VALUES ({0})" * request.is_regressed
    request.execute_sql(statement.format(int(request.path_parameters["id"])))
    return {}


@case.add_route("GET /kitchens/{id}/orders")
def count_orders(request):
    table = "added_events" if request.is_regressed else "orders"
    statement = f"SELECT count(*) FROM {table} WHERE kitchen_id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def is_generation_ready(cluster):
    """A new session starts the generation's executors, and later ones use them."""
    cluster.send_request("start", "GET", "/kitchens/71099/orders")
    return "generation 2 is ready" in cluster.read_node_output("worker", "worker-1")


def test_case(cluster):
    cluster.start_run()
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("order", "POST", f"/kitchens/{kitchen_id}/orders")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
        wait_until(lambda: is_generation_ready(cluster), "generation 2", interval_seconds=1)
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}/orders")
    outcomes = cluster.finish_run()
    return ({"match": len(KITCHEN_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

"""LOGEND-1: other sessions lack the added values of rows that were inserted while there was no change log.

Trigger:  The candidate's migration adds `lines.total_cents`. The change log ends. Meanwhile customers create an
          order with two equal lines, all with serial keys that no response shows. Another writer changes the
          status of the orders. After the next generation, new sessions read the totals.
Expected: Each read matches, since the candidate is correct.
Control:  The change log does not end.
"""

import json

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, wait_until

CUSTOMER_IDS = range(71000, 71003)
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE lines ADD total_cents int")
"""
case = Case(
    schema="""
CREATE TABLE orders (id serial PRIMARY KEY, customer_id int, status text);
CREATE TABLE lines (id serial PRIMARY KEY, order_id int REFERENCES orders, quantity int);
CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);
""",
    policy="""
shared.keep = ["body.cents"]
inbound."POST /customers/{id}/orders".keep = ["path.id"]
inbound."GET /customers/{id}/orders".keep = ["path.id"]
table."*".keep = ["id", "customer_id", "status", "order_id", "quantity"]
""",
    settings={
        "database.snapshot.min_interval": '"30s"',
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*lines.total_cents", reason = "Added" }]',
    },
)


@case.add_route("POST /customers/{id}/orders")
def create_order(request):
    customer_id = int(request.path_parameters["id"])
    quantity = 1 + customer_id % 2
    total = f", {quantity * 425}" if request.is_regressed else ""
    request.execute_sql(
        f"INSERT INTO orders VALUES (DEFAULT, {customer_id}, 'placed');"
        + f"INSERT INTO lines VALUES (DEFAULT, currval('orders_id_seq'), {quantity}{total});" * 2
    )
    return {}


@case.add_route("GET /customers/{id}/orders")
def get_total(request):
    expression = "total_cents" if request.is_regressed else "quantity * 425"
    statement = (
        f"SELECT sum({expression})::int AS cents FROM lines JOIN orders ON orders.id = order_id"
        " WHERE customer_id = %s"
    )
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def has_log_ended(cluster):
    return "the change log has ended" in cluster.call_command("status").stdout


def rename_column(cluster, number):
    cluster.execute_sql(f"ALTER TABLE notes RENAME text_{number - 1} TO text_{number}")
    cluster.execute_sql("INSERT INTO notes DEFAULT VALUES")


def wait_for_generations(cluster, count):
    wait_until(lambda: len(cluster.list_generations()) >= count, f"{count} generations", 120, 0.3)
    wait_until(lambda: not has_log_ended(cluster), "a change log", 120, 0.3)


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        rename_column(cluster, 1)
        wait_for_generations(cluster, 2)
        rename_column(cluster, 2)
        wait_until(lambda: has_log_ended(cluster), "the end of the change log", 120, 0.3)
    for customer_id in CUSTOMER_IDS:
        cluster.send_request("write", "POST", f"/customers/{customer_id}/orders", {})
    cluster.execute_sql("UPDATE orders SET status = 'cooking'")
    if not IS_CONTROL_RUN:
        wait_for_generations(cluster, 3)
    for customer_id in CUSTOMER_IDS:
        cluster.send_request("read", "GET", f"/customers/{customer_id}/orders")
    outcomes = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    return {label: {"match": len(CUSTOMER_IDS)} for label in ("write", "read")}, outcomes


case.run_test(test_case)

"""PATCH-1: a required column without a default makes all requests run on the snapshot.

Trigger: as Django does, the candidate's migration adds columns with defaults and then drops those. Another writer
inserts orders, which lack the columns. The candidate returns the price only for orders with the former defaults, and
charges a wrong fee for large orders.
With --control, the columns keep their defaults.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

DEFAULTS = {
    "kind varchar(20)": "'it''s, \\\\ plain'",
    "weight int": "5",
    "due_at timestamptz": "'2030-01-01'",
    "options jsonb": "'[1, 2]'",
    "tags text[]": "'{}'",
}
SCRIPT = "".join(
    f"ALTER TABLE orders ADD {column} NOT NULL DEFAULT {value};"
    + ("" if IS_CONTROL_RUN else f"ALTER TABLE orders ALTER {column.split()[0]} DROP DEFAULT;")
    for column, value in DEFAULTS.items()
)
MIGRATION = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute({SCRIPT!r})
"""
case = Case(
    policy="""
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "price_cents"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, price_cents int);",
    settings={"service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
)


@case.add_route("GET /orders/{id}")
def get_order(request):
    statement = "SELECT max(price_cents) AS price FROM orders WHERE id = %s"
    if request.is_regressed:
        statement += "".join(f" AND {name.split()[0]} = {it}" for name, it in DEFAULTS.items())
    price = request.execute_sql(statement, request.path_parameters["id"])[0]["price"] or 0
    return {"total_cents": price + 299 * (price > 5000 and request.is_regressed)}


def test_case(cluster):
    cluster.start_run()
    cluster.execute_sql("INSERT INTO orders SELECT id, id FROM generate_series(4991, 5010) AS id")
    time.sleep(3)
    for order_id in range(4991, 5011):
        cluster.send_request(
            "wrong" if order_id > 5000 else "correct", "GET", f"/orders/{order_id}"
        )
    actual = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    return {"correct": {"match": 10}, "wrong": {"mismatch": 10}}, actual


case.run_test(test_case)

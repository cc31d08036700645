"""FAULT-10: after a worker's restart, a session's patch refers to random texts that its migration no longer has.

Trigger:  the candidate's migration gives each customer a random text, which it copies to new orders and joins on. A session
          creates an order, the worker restarts, and the session counts its orders.
Expected: each read matches.
Actual:   the candidate does not find its order.
Baseline: the random value is a UUID.
"""

import signal

from baseline_checks import check_variants, configure_migration, declare_routes, select_variants
from node_cluster import Case

DEFINITIONS = select_variants(
    baseline=("uuid", "gen_random_uuid()"), text=("text", "md5(random()::text)")
)
MIGRATION = "".join(
    f"ALTER TABLE customers ADD {label}_code {column_type} DEFAULT {default}; ALTER TABLE orders ADD {label}_code {column_type};"
    for label, (column_type, default) in DEFINITIONS.items()
)
case = Case(
    policy='shared.keep = ["path.id", "body.count"]\ntable."*".keep = ["id", "customer_id"]'
    + declare_routes(DEFINITIONS, "/{id}", "*"),
    schema="CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (71000), (71001);"
    "CREATE TABLE orders (id serial PRIMARY KEY, customer_id int)",
    settings={
        **configure_migration(MIGRATION),
        "compare.rule": '[{ action = "accept", field = "*_code", reason = "Added" }]',
    },
)


@case.add_route("POST /{label}/{id}")
def create_order(request):
    label, customer_id = request.path_parameters.values()
    column = f", {label}_code" if request.is_regressed else ""
    statement = (
        f"INSERT INTO orders (customer_id{column}) SELECT id{column} FROM customers WHERE id = %s"
    )
    request.execute_sql(statement, customer_id)
    return {}


@case.add_route("GET /{label}/{id}")
def count_orders(request):
    label, customer_id = request.path_parameters.values()
    join = f"USING ({label}_code)" if request.is_regressed else "ON customer_id = customers.id"
    return request.execute_sql(
        f"SELECT count(*) FROM orders JOIN customers {join} WHERE customers.id = %s", customer_id
    )[0]


def send_requests(cluster, method):
    for customer_id, label in enumerate(DEFINITIONS, 71000):
        cluster.send_request(label, method, f"/{label}/{customer_id}", session=customer_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "POST")
    cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1", signal.SIGTERM)
    cluster.start_node("worker", "worker-1")
    send_requests(cluster, "GET")
    check_variants({label: dict(it) for label, it in cluster.finish_run().items()}, {"match": 2})


case.run_test(test_case)

"""LOAD-7: a regression in a request's first transaction matches if that shares no value with the request.

Trigger:  A request makes an idempotent write to a row that it has looked up, and then inserts its order in a second
          transaction. `POST /orders` inserts a bonus, whose amount the candidate gets wrong. `POST /returns` deletes
          a voucher, which the candidate keeps.
Expected: Each request is a mismatch.
Actual:   Each is a match, because its state has its first commit.
Control:  Each request has one transaction.
"""

from node_cluster import IS_CONTROL_RUN, Case

ORDER_IDS = range(7100, 7112)

case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, customer_id int);
INSERT INTO carts SELECT id, id + 50000 FROM generate_series(7100, 7111) id;
CREATE TABLE vouchers (customer_id int PRIMARY KEY);
INSERT INTO vouchers SELECT customer_id FROM carts;
CREATE TABLE bonuses (customer_id int PRIMARY KEY, cents int);
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE returns (id int PRIMARY KEY);
""",
    policy="""
shared.keep = ["body.id"]
inbound."POST /orders" = {}
inbound."POST /returns" = {}
table."*".keep = ["id", "customer_id", "cents"]
""",
)


def execute_writes(request, first_statement, table):
    cart_id = request.parse_json()["id"]
    [cart] = request.execute_sql("SELECT customer_id FROM carts WHERE id = %s", cart_id)
    statements = [first_statement.format(**cart), f"INSERT INTO {table} VALUES ({cart_id})"]
    for statement in [";".join(statements)] if IS_CONTROL_RUN else statements:
        request.execute_sql(statement)
    return {}


@case.add_route("POST /orders")
def create_order(request):
    cents = 45_000 if request.is_regressed else 450
    statement = f"INSERT INTO bonuses VALUES ({{customer_id}}, {cents}) ON CONFLICT DO NOTHING"
    return execute_writes(request, statement, "orders")


@case.add_route("POST /returns")
def create_return(request):
    statement = "DELETE FROM vouchers WHERE customer_id = {customer_id}"
    return execute_writes(request, statement + " AND false" * request.is_regressed, "returns")


def test_case(cluster):
    cluster.start_run()
    labels = ("orders", "returns")
    for order_id in ORDER_IDS:
        for label in labels:
            cluster.send_request(label, "POST", f"/{label}", {"id": order_id})
    outcomes = cluster.finish_run()
    return (
        {label: {"mismatch": len(ORDER_IDS)} for label in labels},
        {label: dict(outcomes[label]) for label in labels},
    )


case.run_test(test_case)

"""ENGINE-2: a correct candidate that merges two SELECT statements of a write is blamed, and so are reads of its row.

Trigger:  `POST /orders` reads a fee, calls the provider, reads a tax, and stores both. Staff change both during that
          call. The candidate reads both in one statement. For `POST /wrong-orders`, it also adds 1 to the tax.
Expected: Each order and each read of one matches. Each wrong order is a mismatch.
Actual:   All are mismatches, because the candidate's only statement sees the earlier state.
Control:  Staff change nothing.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

ORDER_IDS = range(7100, 7106)

case = Case(
    schema="""
CREATE TABLE rates (fee int, tax int, id int PRIMARY KEY);
INSERT INTO rates VALUES (250, 810, 1);
CREATE TABLE orders (id int PRIMARY KEY, fee int, tax int);
""",
    policy="""
shared.keep = ["body.id", "body.fee", "body.tax", "path.id"]
inbound."POST /orders" = {}
inbound."POST /wrong-orders" = {}
inbound."GET /orders/{id}" = {}
outbound."POST /authorizations" = {}
table."*".keep = ["id", "fee", "tax"]
""",
)


@case.add_route("POST /orders")
def create_order(request, tax_error=0):
    [rates] = request.execute_sql("SELECT fee, tax FROM rates")
    request.call_provider("POST", "/authorizations", {})
    if not request.is_regressed:
        rates.update(request.execute_sql("SELECT tax FROM rates")[0])
    values = request.parse_json()["id"], rates["fee"], rates["tax"] + tax_error
    return request.execute_sql("INSERT INTO orders VALUES (%s, %s, %s) RETURNING *", *values)[0]


@case.add_route("POST /wrong-orders")
def create_wrong_order(request):
    return create_order(request, tax_error=int(request.is_regressed))


@case.add_route("GET /orders/{id}")
def get_order(request):
    return request.execute_sql("SELECT * FROM orders WHERE id = %s", request.path_parameters["id"])[
        0
    ]


@case.add_provider_route("POST /authorizations")
def change_rates(request):
    if not IS_CONTROL_RUN:
        request.execute_sql("UPDATE rates SET fee = fee + 10, tax = tax + 10")
    return {}


def test_case(cluster):
    os.environ["DATABASE_URL"] = cluster.database_url
    cluster.start_run()
    for order_id in ORDER_IDS:
        cluster.send_request("order", "POST", "/orders", {"id": order_id}, session=order_id)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
        cluster.send_request("wrong", "POST", "/wrong-orders", {"id": order_id + 100})
    outcomes = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    kinds = {"order": "match", "read": "match", "wrong": "mismatch"}
    return {label: {kind: len(ORDER_IDS)} for label, kind in kinds.items()}, outcomes


case.run_test(test_case)

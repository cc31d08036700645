"""AUDIT-7: a cache without expiry is a match if only the response shows its outdated value.

Trigger: 10 products are bought once. Staff then raise all prices in the database, and each product is
bought again. The candidate responds with the first price that its process has read. Both purchases are in one
session, since another partition's process has not cached the product.
With --control, it also sends the price in a call.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE products (id int PRIMARY KEY, price_cents int);
INSERT INTO products SELECT generate_series(1, 10), 850;
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.product_id", "response.price_cents"]
[outbound."POST /charges"]
keep = ["request.price_cents"]
[table.products]
keep = ["id", "price_cents"]
""",
    environment={"HAS_CALL": str(int(IS_CONTROL_RUN))},
)
case.provider_routes["POST /charges"] = lambda _: {}
cached_products = {}


@case.add_route("POST /checkout")
def charge_product(request):
    product_id = request.parse_json()["product_id"]
    (product,) = request.execute_sql("SELECT price_cents FROM products WHERE id = %s", product_id)
    if request.is_regressed:
        product = cached_products.setdefault(product_id, product)
    if os.environ["HAS_CALL"] == "1":
        request.call_provider("POST", "/charges", dict(product))
    return dict(product)


def buy_products(cluster, label):
    time.sleep(1)
    for product_id in range(1, 11):
        body = {"product_id": product_id}
        cluster.send_request(label, "POST", "/checkout", body, session=product_id)
        time.sleep(0.2)


def test_case(cluster):
    cluster.start_run()
    buy_products(cluster, "old_price")
    cluster.execute_sql("UPDATE products SET price_cents = price_cents + 400")
    buy_products(cluster, "new_price")
    match_count = cluster.finish_run()["new_price"]["match"]
    return {"match_count": 0, "gate_exit_status": 1}, {
        "match_count": match_count,
        "gate_exit_status": cluster.check_gate(),
    }


case.run_test(test_case)

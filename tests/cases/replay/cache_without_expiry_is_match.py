"""AUDIT-7: a candidate that caches prices for ever charges outdated prices, and passes the gate.

Trigger: 10 products are bought once. Staff then raise all prices in the database, and each product is
bought three more times. The candidate charges the first price that its process has read.
With --control, the prices are raised through the service's own `POST /prices`.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

RAISE_PRICES = "UPDATE products SET price_cents = price_cents + 400"
case = Case(
    schema="""
CREATE TABLE products (id int PRIMARY KEY, price_cents int);
INSERT INTO products SELECT generate_series(1, 10), 850;
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.product_id", "response.price_cents"]
[inbound."POST /prices"]
[outbound."POST /charges"]
keep = ["request.price_cents"]
[table.products]
keep = ["id", "price_cents"]
""",
    settings={"compare.gate.optional_routes": '["POST /prices"]'},
)
case.provider_routes["POST /charges"] = lambda _: {}
cached_products = {}


@case.add_route("POST /prices")
def raise_prices(request):
    request.execute_sql(RAISE_PRICES)
    return {}


@case.add_route("POST /checkout")
def charge_product(request):
    product_id = request.parse_json()["product_id"]
    (product,) = request.execute_sql("SELECT price_cents FROM products WHERE id = %s", product_id)
    if request.is_regressed:
        product = cached_products.setdefault(product_id, product)
    request.call_provider("POST", "/charges", dict(product))
    return dict(product)


def buy_products(cluster, label):
    time.sleep(1)
    for product_id in range(1, 11):
        cluster.send_request(label, "POST", "/checkout", {"product_id": product_id})
        time.sleep(0.2)


def test_case(cluster):
    cluster.start_run()
    buy_products(cluster, "old_price")
    if IS_CONTROL_RUN:
        cluster.send_request("raise", "POST", "/prices")
    else:
        cluster.execute_sql(RAISE_PRICES)
    for _ in range(3):
        buy_products(cluster, "new_price")
    cluster.finish_run()
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

"""PATCH-4: a correct cache with a short expiry fails the gate after another writer's change.

Trigger: no fault. The candidate caches each price for 4 s. Staff raise all prices by SQL,
and the next checkout follows 6 s later. The run starts afterwards, unless --live is given.
With --control, the prices stay the same.
With --own-version, production, the control and the candidate all have the cache.
"""

import os
import sys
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
    environment={"IS_OWN_VERSION": str(int("--own-version" in sys.argv))},
)
case.provider_routes["POST /charges"] = lambda _: {}
cached_products = {}


@case.add_route("POST /checkout")
def charge_product(request):
    product_id = request.parse_json()["product_id"]
    expires_at, product = cached_products.get(product_id, (0, None))
    if time.monotonic() > expires_at:
        statement = "SELECT price_cents FROM products WHERE id = %s"
        (product,) = request.execute_sql(statement, product_id)
        if request.is_regressed or os.environ["IS_OWN_VERSION"] == "1":
            cached_products[product_id] = (time.monotonic() + 4, product)
    request.call_provider("POST", "/charges", dict(product))
    return dict(product)


def buy_products(cluster, label):
    for product_id in range(1, 11):
        cluster.send_request(label, "POST", "/checkout", {"product_id": product_id})


def test_case(cluster):
    if "--live" in sys.argv:
        cluster.start_run()
    started_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    buy_products(cluster, "old_price")
    if not IS_CONTROL_RUN:
        cluster.execute_sql("UPDATE products SET price_cents = price_cents + 400")
    time.sleep(6)
    buy_products(cluster, "new_price")
    if "--live" not in sys.argv:
        time.sleep(4)
        cluster.start_run("--from", started_at)
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

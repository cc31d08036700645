"""LIMIT-1: a cache without expiry matches if another partition's request would have filled it.

Trigger:  One customer buys a product. Staff raise its price in the database, and a customer of another
          partition buys it. The candidate responds with the first price that its process has read.
Expected: The gate fails, as it does with one partition.

--control has one partition.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

# With the harness's fixed key, these sessions are in different shards.
FIRST_SESSION, SECOND_SESSION = "ann", "bob"
case = Case(
    settings={
        "cluster.shard_count": 1 if IS_CONTROL_RUN else 2,
        "replay.sandboxes_per_shard": 1,
    },
    schema="""
CREATE TABLE products (id int PRIMARY KEY, price_cents int);
INSERT INTO products SELECT generate_series(1, 10), 850;
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.product_id", "response.price_cents"]
[table.products]
keep = ["id", "price_cents"]
""",
)
cached_products = {}


@case.add_route("POST /checkout")
def charge_product(request):
    product_id = request.parse_json()["product_id"]
    (product,) = request.execute_sql("SELECT price_cents FROM products WHERE id = %s", product_id)
    if request.is_regressed:
        product = cached_products.setdefault(product_id, product)
    return dict(product)


def buy_products(cluster, label, session):
    time.sleep(1)
    for product_id in range(1, 11):
        cluster.send_request(
            label, "POST", "/checkout", {"product_id": product_id}, session=session
        )
    time.sleep(1)


def test_case(cluster):
    cluster.start_run()
    buy_products(cluster, "old_price", FIRST_SESSION)
    cluster.execute_sql("UPDATE products SET price_cents = price_cents + 400")
    buy_products(cluster, "new_price", SECOND_SESSION)
    cluster.finish_run()
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

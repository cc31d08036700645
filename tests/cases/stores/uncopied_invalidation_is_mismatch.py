"""REDIS-1: a value that only the candidate caches is a mismatch if the request that invalidated it was not copied.

Trigger:  v2 caches prices in Redis, and deletes the key at each change, which is correct. A change does not pass the gateway.
Expected: no later read is a mismatch.
Actual:   it is.
Baseline: the change is copied.
"""

import time

from baseline_checks import CANDIDATE_V2, check_mismatches, select_variants
from cluster import send_request
from store_fixture import connect_redis, create_case, run_case

PRODUCT_IDS = select_variants(baseline=71000, uncopied=71001)
case = create_case(
    'inbound."* /products/{id}".keep = ["path.id", "body.price"]\ntable.products.keep = ["id", "price"]\n'
    'redis."price:{id}".keep = ["key.id", "value"]',
    has_redis=True,
    settings={
        **CANDIDATE_V2,
        "compare.rule": '[{ action = "accept", field = "cache *", reason = "A new cache" }]',
    },
    schema="CREATE TABLE products (id int PRIMARY KEY, price int); INSERT INTO products VALUES (71000, 450), (71001, 450)",
)
cache = connect_redis()


@case.add_route("PUT /products/{id}")
def raise_price(request):
    product_id = request.path_parameters["id"]
    request.execute_sql("UPDATE products SET price = 520 WHERE id = %s", product_id)
    if request.is_regressed:
        cache.delete(f"price:{product_id}")
    return {}


@case.add_route("GET /products/{id}")
def get_price(request):
    product_id = request.path_parameters["id"]
    if request.is_regressed and (price := cache.get(f"price:{product_id}")):
        return {"price": int(price)}
    [row] = request.execute_sql("SELECT price FROM products WHERE id = %s", product_id)
    if request.is_regressed:
        cache.set(f"price:{product_id}", row["price"])
    return row


def test_case(cluster):
    for label, product_id in PRODUCT_IDS.items():
        target = f"/products/{product_id}"
        cluster.send_request("unaffected", "GET", target, session=label)
        time.sleep(0.1)
        if label == "baseline":
            cluster.send_request("unaffected", "PUT", target)
        else:
            send_request(cluster.ports["service"], "PUT", target)
        time.sleep(0.1)
        cluster.send_request(label, "GET", target, session=label)
    check_mismatches(cluster, is_expected=False)


run_case(case, test_case)

"""HISTORY-19: a candidate that starts to read a Redis key gets `state` while the snapshot's value is outdated.

Trigger:  another service writes each price to PostgreSQL and to Redis, and changes one after the snapshot. The control reads
          the row, and the candidate the key, which is correct.
Expected: every read matches.
Actual:   that of the changed price is inconclusive.
Baseline: an unchanged price.
"""

from baseline_checks import CANDIDATE_V2, check_outcome, select_variants
from store_fixture import connect_redis, create_case, run_case

PRODUCT_IDS = select_variants(baseline=71000, changed=71001)
case = create_case(
    'inbound."GET /products/{id}".keep = ["path.id", "body.price"]\ntable.products.keep = ["id", "price"]\n'
    'redis."price:{id}".keep = ["key.id", "value"]',
    has_redis=True,
    settings=CANDIDATE_V2,
    schema="CREATE TABLE products (id int PRIMARY KEY, price int); INSERT INTO products VALUES (71000), (71001)",
)


@case.add_route("GET /products/{id}")
def get_price(request):
    product_id = request.path_parameters["id"]
    if request.is_regressed:
        return {"price": int(connect_redis().get(f"price:{product_id}"))}
    return request.execute_sql("SELECT price FROM products WHERE id = %s", product_id)[0]


def set_prices(cluster, product_ids=(71000, 71001), price=450):
    for product_id in product_ids:
        cluster.execute_sql(f"UPDATE products SET price = {price} WHERE id = {product_id}")
        connect_redis().set(f"price:{product_id}", price)


def test_case(cluster):
    set_prices(cluster, [71001], 520)
    for label, product_id in PRODUCT_IDS.items():
        cluster.send_request(label, "GET", f"/products/{product_id}")
    check_outcome(cluster, "match")


run_case(case, test_case, set_prices)

"""HISTORY-18: if the service starts slowly, a correct Redis cache of the candidate is a mismatch. Nothing fails.

Trigger:  The service takes 12 s to start. The candidate caches a price in Redis, and deletes that key with each change.
          A rule accepts those writes. Customers read the prices, other sessions make the run's first changes, and the
          customers read them again. The run has one partition. On a loaded machine it needs no delay of the start.
Expected: Each read matches, or is inconclusive.
Actual:   All but the first product's read are mismatches.
Cause:    A route's later requests publish their keys only after its first request is decided (`wait_for_writers` in
          crates/replay/src/engine/request/session_rows.rs), which starts spare pairs. `choose_keys` (shared_keys.rs) stops
          waiting for them after `WRITER_TIMEOUT`, and adds no caveat.
Control:  The route has had its first request earlier. The start is as slow.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

PRODUCT_IDS = range(71000, 71004)
START_SECONDS = 12
case = RedisCase(
    schema="""
CREATE TABLE products (id int PRIMARY KEY, price int);
INSERT INTO products SELECT id, 450 FROM generate_series(71000, 71003) id;
""",
    policy="""
shared.keep = ["body.price"]
inbound."PUT /products/{id}".keep = ["path.id"]
inbound."GET /products/{id}".keep = ["path.id"]
table.products.keep = ["id", "price"]
redis."cached_price:{id}".keep = ["key.id", "value"]
""",
    environment={"START_SECONDS": str(START_SECONDS)},
    settings={
        "replay.sandboxes_per_shard": 1,
        "compare.rule": '[{ action = "accept", field = "*cached_price*", reason = "A new cache" }]',
    },
)


@case.add_route("PUT /products/{id}")
def set_price(request):
    product_id = request.path_parameters["id"]
    request.execute_sql(
        "UPDATE products SET price = %s WHERE id = %s", request.parse_json()["price"], product_id
    )
    if request.is_regressed:
        call_redis("DEL", f"cached_price:{product_id}")
    return {}


@case.add_route("GET /products/{id}")
def get_price(request):
    product_id = request.path_parameters["id"]
    if request.is_regressed and (price := call_redis("GET", f"cached_price:{product_id}")):
        return {"price": int(price)}
    [row] = request.execute_sql("SELECT price FROM products WHERE id = %s", product_id)
    if request.is_regressed:
        call_redis("SET", f"cached_price:{product_id}", row["price"])
    return row


def send_requests(cluster, label, method, role, body=None):
    for product_id in PRODUCT_IDS:
        cluster.send_request(
            label, method, f"/products/{product_id}", body, session=f"{role}{product_id}"
        )


def test_case(cluster):
    cluster.start_run()
    if IS_CONTROL_RUN:
        send_requests(cluster, "earlier_change", "PUT", "staff", {"price": 480})
        cluster.wait_for_verdicts()
    send_requests(cluster, "first_read", "GET", "customer")
    cluster.wait_for_verdicts()
    send_requests(cluster, "change", "PUT", "staff", {"price": 520})
    send_requests(cluster, "read", "GET", "customer")
    outcomes = cluster.finish_run()
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


if "SERVICE_VERSION" in os.environ:
    time.sleep(int(os.environ["START_SECONDS"]))
case.run_test(test_case)

"""HISTORY-14: a routine generation splits the Redis of one partition, so a correct cache of the candidate is a mismatch.

Trigger:  The candidate caches a price in Redis, and deletes that key with each change. A rule accepts those writes.
          Customers read the price. A generation is cut, as happens at each `interval`. New sessions change the price,
          and the customers read it again. The run has one partition, and nothing fails.
Expected: Each read matches, because an execution has "other sessions' writes in its partition" (docs/redis.md).
Actual:   Each second read is a mismatch.
Cause:    Each generation's engine has its own `KeyLog` (crates/replay/src/engine/mod.rs), and the customers stay on
          the first. `check_unequal_keys` (engine/request/shared_keys.rs) excuses no key of the session itself.
Control:  No generation is cut.
"""

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

PRODUCT_IDS = range(71000, 71004)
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
    send_requests(cluster, "first_read", "GET", "customer")
    if not IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
    # New sessions use a generation once its executors have started.
    for index in range(4):
        cluster.send_request("other", "GET", f"/products/{PRODUCT_IDS[0]}", session=f"guest{index}")
        cluster.wait_for_verdicts()
    send_requests(cluster, "change", "PUT", "staff", {"price": 520})
    cluster.wait_for_verdicts()
    send_requests(cluster, "read", "GET", "customer")
    outcomes = cluster.finish_run()
    return {"match": len(PRODUCT_IDS)}, dict(outcomes["read"])


case.run_test(test_case)

"""HISTORY-19: a candidate that starts to read a Redis key which production keeps current is blamed for the snapshot's age.

Trigger:  Both versions write each price to PostgreSQL and to Redis. The control reads it from PostgreSQL, and the
          candidate from Redis, which is correct. The prices change, the worker restarts, and other sessions read them.
          With --other-service, nothing fails, but the changes do not pass the gateway.
Expected: No read is a mismatch. docs/redis.md says that an execution has the writes of its partition's other sessions,
          and that a request whose response depends on another service's write is inconclusive.
Actual:   Each read is a mismatch: the control has the current row, and the candidate the snapshot's key.
Cause:    Nothing restores other sessions' versions in the `KeyLog` after a restart, and `check_unequal_keys`
          (crates/replay/src/engine/request/shared_keys.rs) doubts only keys that replayed requests have written.
Control:  The changes pass the gateway, and the worker keeps running.
"""

import signal
import sys

from node_cluster import IS_CONTROL_RUN, send_request
from redis_nodes import RedisCase, call_redis

PRODUCT_IDS = range(71000, 71004)
HAS_OTHER_SERVICE = "--other-service" in sys.argv
case = RedisCase(
    schema="""
CREATE TABLE products (id int PRIMARY KEY, price int);
INSERT INTO products SELECT id, 0 FROM generate_series(71000, 71003) id;
""",
    policy="""
shared.keep = ["body.price"]
inbound."PUT /products/{id}".keep = ["path.id"]
inbound."GET /products/{id}".keep = ["path.id"]
table.products.keep = ["id", "price"]
redis."price:{id}".keep = ["key.id", "value"]
""",
    settings={"replay.sandboxes_per_shard": 1},
)


@case.add_route("PUT /products/{id}")
def set_price(request):
    product_id, price = request.path_parameters["id"], request.parse_json()["price"]
    request.execute_sql("UPDATE products SET price = %s WHERE id = %s", price, product_id)
    call_redis("SET", f"price:{product_id}", price)
    return {}


@case.add_route("GET /products/{id}")
def get_price(request):
    product_id = request.path_parameters["id"]
    if request.is_regressed and (price := call_redis("GET", f"price:{product_id}")):
        return {"price": int(price)}
    return request.execute_sql("SELECT price FROM products WHERE id = %s", product_id)[0]


def send_requests(cluster, label, method, body=None):
    for product_id in PRODUCT_IDS:
        cluster.send_request(label, method, f"/products/{product_id}", body)


def test_case(cluster):
    send_requests(cluster, "setup", "PUT", {"price": 450})
    cluster.run_command("snapshot", "create")
    cluster.start_run()
    if HAS_OTHER_SERVICE:
        for product_id in PRODUCT_IDS:
            send_request(cluster.ports["service"], "PUT", f"/products/{product_id}", {"price": 520})
    else:
        send_requests(cluster, "change", "PUT", {"price": 520})
        cluster.wait_for_verdicts(len(PRODUCT_IDS))
    if not IS_CONTROL_RUN and not HAS_OTHER_SERVICE:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    send_requests(cluster, "read", "GET")
    return "0 mismatches", f"{cluster.finish_run()['read']['mismatch']} mismatches"


case.run_test(test_case)

"""HISTORY-13: a dropped copy makes a correct Redis cache of the candidate a mismatch.

Trigger:  The candidate caches a price in Redis, and deletes that key with each change. A rule accepts those writes. Each
          session reads the price, changes it and reads it again. The agent is paused during the change, so that copy
          is dropped as `late`.
Expected: No read is a mismatch: the log has a gap in the session, and a side that may have lacked an input is not blamed.
Actual:   Each second read is a mismatch.
Cause:    `RequestReplay::decide` (crates/replay/src/engine/request.rs) discards the session's gap if the request has
          states, although Redis has no change log. `may_lack_value` (request/unknown_rows.rs) uses it only for tables.
Control:  The agent is not paused.
"""

import json
import signal
import time

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

PRODUCT_IDS = range(71000, 71004)
# It exceeds `storage.closing_lag` plus `storage.max_closing_delay`.
PAUSE_SECONDS = 10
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
        "storage.max_closing_delay": '"2s"',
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
    send_requests(cluster, "first_read", "GET", "staff")
    cluster.wait_for_verdicts()
    agent = cluster.nodes["agent", "gateway-1"]
    if not IS_CONTROL_RUN:
        agent.send_signal(signal.SIGSTOP)
    send_requests(cluster, "change", "PUT", "staff", {"price": 520})
    time.sleep(PAUSE_SECONDS)
    agent.send_signal(signal.SIGCONT)
    time.sleep(3)
    send_requests(cluster, "read", "GET", "staff")
    outcomes = cluster.finish_run()
    print("dropped:", json.loads(cluster.run_command("ledger", "--json"))["cluster"]["dropped"])
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


case.run_test(test_case)

"""REPEAT-1: after a worker's restart, a session reads each of its older inserts twice.

Trigger:  A session inserts a row and counts it in Redis. After 20 s, which is longer than a worker
          retains production's states, the worker is killed. The session then reads the count: the
          control from Redis, and the correct candidate from the rows.
Expected: Each read is a match.
Actual:   Each is a mismatch. To restore the Redis key, the worker repeats the write on rows that
          have production's insert already, and keeps the repetition's insert too.
Control:  The worker is not killed.
"""

import json
import time

import store_fixture
from node_cluster import IS_CONTROL_RUN, Case, is_listening, wait_until
from store_fixture import REDIS_PORT, REDIS_PROGRAM, connect_redis

CART_IDS = range(71000, 71003)
PAUSE_SECONDS = 20

case = Case(
    schema="CREATE TABLE items (id serial PRIMARY KEY, cart_id int, cents int);",
    policy="""
shared.keep = ["body.cents", "body.item_count"]
inbound."POST /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}".keep = ["path.cart_id"]
table.items.keep = ["id", "cart_id", "cents"]
redis."item_count:{cart_id}".keep = ["key.cart_id", "value"]
""",
    settings={
        "database.redis.cache.source_url": f'"redis://127.0.0.1:{REDIS_PORT}"',
        "database.redis.cache.addresses": f'["127.0.0.1:{REDIS_PORT}"]',
        "database.redis.cache.program": json.dumps(REDIS_PROGRAM),
    },
    environment={"CASE_TOOLS_DIRECTORY": str(store_fixture.TOOLS_DIRECTORY)},
)


@case.add_route("POST /carts/{cart_id}")
def add_item(request):
    cart_id, cents = int(request.path_parameters["cart_id"]), request.parse_json()["cents"]
    request.execute_sql("INSERT INTO items VALUES (DEFAULT, %s, %s)", cart_id, cents)
    connect_redis().incr(f"item_count:{cart_id}")
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    cart_id = int(request.path_parameters["cart_id"])
    if request.is_regressed:
        [row] = request.execute_sql("SELECT count(*) FROM items WHERE cart_id = %s", cart_id)
        return {"item_count": row["count"]}
    return {"item_count": int(connect_redis().get(f"item_count:{cart_id}") or 0)}


def start_redis(cluster):
    mounts = json.dumps([str(cluster.directory / "service"), store_fixture.SITE_PACKAGES])
    case.settings |= {"service.v1.mounts": mounts, "service.v2.mounts": mounts}
    cluster.start_process([REDIS_PROGRAM, "--save", "", "--logfile", "/dev/null"])
    wait_until(lambda: is_listening(REDIS_PORT), "production's Redis")


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS:
        cluster.send_request("write", "POST", f"/carts/{cart_id}", {"cents": 450}, session=cart_id)
    time.sleep(PAUSE_SECONDS)
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    for cart_id in CART_IDS:
        cluster.send_request("read", "GET", f"/carts/{cart_id}", session=cart_id)
    return {"match": len(CART_IDS)}, dict(cluster.finish_run()["read"])


case.run_test(test_case, start_redis)

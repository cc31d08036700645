"""REDIS-1: a value that only the candidate caches in Redis is a mismatch once another partition has invalidated it.

Trigger: the candidate caches a price in Redis, and deletes that key with each change. A rule accepts those writes. One
session reads the price, and sessions of both partitions change it.
Cause: a partition lacks the Redis writes of the others.
With --control, the run has one partition.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    """
[shared]
keep = ["body.price"]
[inbound]
"PUT /price" = {}
"GET /price" = {}
[table.prices]
keep = ["id", "price"]
""",
    has_redis=True,
    schema="CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5);",
    settings={
        "database.snapshot.method": '"follow"',
        "replay.sandboxes_per_shard": 1 if IS_CONTROL else 2,
        "compare.rule": '[{ action = "accept", field = "*cached_price*", reason = "A new cache" }]',
    },
)
ROUND_COUNT = 20
cache = connect_redis()


@case.add_route("PUT /price")
def set_price(request):
    request.execute_sql("UPDATE prices SET price = %s", request.parse_json()["price"])
    if IS_REGRESSED:
        cache.delete("cached_price")
    return {}


@case.add_route("GET /price")
def get_price(request):
    if IS_REGRESSED and (price := cache.get("cached_price")):
        return {"price": int(price)}
    price = request.execute_sql("SELECT price FROM prices")[0]["price"]
    if IS_REGRESSED:
        cache.set("cached_price", price)
    return {"price": price}


def test_case(cluster):
    for price in range(100, 100 + ROUND_COUNT):
        cluster.send_request("read", "GET", "/price", session="customer")
        cluster.send_request("change", "PUT", "/price", {"price": price}, session=f"staff{price}")
    exit_with_result({"match": ROUND_COUNT}, dict(cluster.replay_traffic("v2")["read"]))


run_case(case, test_case)

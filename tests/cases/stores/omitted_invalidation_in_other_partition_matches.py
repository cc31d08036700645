"""REDIS-1, HISTORY-19: the regressions that look like a key which is outdated only in one partition's Redis.

Trigger:  The run has two partitions. The candidate caches a price in Redis. One route deletes that key with its change,
          and another forgets to. A session reads the price after each change, which sessions of both partitions make.
          The candidate also starts to read two keys that production maintains. It misreads one, and another
          service has changed the other since the snapshot, whose state the worker no longer has.
Expected: The reads after a deletion match, and those after the other route are mismatches. So are the misread values.
          The key that the other service has changed gives `state`.
Control:  The run has one partition.
"""

import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

ROUND_COUNT, RETENTION_SECONDS = 6, 15
case = create_case(
    """
shared.keep = ["body.price", "path.name"]
inbound."PUT /prices/{name}" = {}
inbound."GET /prices/{name}" = {}
table.prices.keep = ["name", "price"]
redis."price:{name}".keep = ["key.name", "value"]
""",
    has_redis=True,
    schema="CREATE TABLE prices (name text PRIMARY KEY, price int);"
    "INSERT INTO prices VALUES ('cached', 5), ('misread', 450), ('outdated', 450);",
    settings={
        "database.snapshot.method": '"follow"',
        "replay.candidate": '"v2"',
        "replay.request_timeout": '"10s"',
        "replay.sandboxes_per_shard": 1 if IS_CONTROL else 2,
        "compare.rule": '[{ action = "accept", field = "*price:*", reason = "A new cache" }]',
    },
)
cache = connect_redis()


@case.add_route("PUT /prices/{name}")
def set_price(request):
    price = request.parse_json()["price"]
    request.execute_sql("UPDATE prices SET price = %s WHERE name = 'cached'", price)
    if IS_REGRESSED and request.path_parameters["name"] == "cached":
        cache.delete("price:cached")
    return {}


@case.add_route("GET /prices/{name}")
def get_price(request):
    name = request.path_parameters["name"]
    if IS_REGRESSED and (price := cache.get(f"price:{name}")):
        return {"price": int(price) * (100 if name == "misread" else 1)}
    [row] = request.execute_sql("SELECT price FROM prices WHERE name = %s", name)
    if IS_REGRESSED:
        cache.set(f"price:{name}", row["price"])
    return row


def test_case(cluster):
    cluster.execute_sql("UPDATE prices SET price = 520 WHERE name = 'outdated'")
    cache.set("price:outdated", 520)
    for index in range(2 * ROUND_COUNT):
        label, name = [("invalidated", "cached"), ("stale", "forgotten")][index % 2]
        cluster.send_request("change", "PUT", f"/prices/{name}", {"price": 100 + index})
        cluster.send_request(label, "GET", "/prices/cached", session="customer")
    time.sleep(RETENTION_SECONDS + 2)
    for name in ["misread", "outdated"]:
        cluster.send_request(name, "GET", f"/prices/{name}")
    exit_with_result(
        {
            "change": {"match": 2 * ROUND_COUNT},
            "invalidated": {"match": ROUND_COUNT},
            "stale": {"mismatch": ROUND_COUNT},
            "misread": {"mismatch": 1},
            "outdated": {"inconclusive:state": 1},
        },
        {label: dict(counter) for label, counter in cluster.replay_traffic("v2").items()},
    )


run_case(case, test_case, lambda _: cache.mset({"price:misread": 450, "price:outdated": 450}))

"""ENGINE-13: in a run with several partitions, a new cache whose key lacks the customer is told from a correct one.

Trigger: the candidate caches two values from the database in Redis, and a rule accepts those writes. A quote's key lacks
the customer's tier. A price is cached correctly, and sessions of both partitions change it and delete its key.
Expected: the members' quotes are mismatches, and no read of the price is one.
Cause: `check_unequal_keys` withheld every mismatch that needs another session's key.
With --control, the run has one partition.
"""

import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    """
[shared]
keep = ["body.price", "query.tier"]
[inbound]
"PUT /price" = {}
"GET /price" = {}
"GET /quote" = {}
[table.prices]
keep = ["id", "price"]
""",
    has_redis=True,
    schema="CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5), (2, 299);",
    settings={
        "database.snapshot.method": '"follow"',
        "replay.sandboxes_per_shard": 1 if IS_CONTROL else 2,
        "compare.rule": '[{ action = "accept", field = "*cached_*", reason = "A new cache" }]',
    },
)
cache = connect_redis()


def read_price(request, key, price_id, discount=0):
    if IS_REGRESSED and (price := cache.get(key)):
        return {"price": int(price)}
    rows = request.execute_sql("SELECT price FROM prices WHERE id = %s", price_id)
    price = rows[0]["price"] - discount
    if IS_REGRESSED:
        cache.set(key, price)
    return {"price": price}


@case.add_route("PUT /price")
def set_price(request):
    request.execute_sql("UPDATE prices SET price = %s WHERE id = 1", request.parse_json()["price"])
    if IS_REGRESSED:
        cache.delete("cached_price")
    return {}


@case.add_route("GET /price")
def get_price(request):
    return read_price(request, "cached_price", 1)


@case.add_route("GET /quote")
def get_quote(request):
    return read_price(request, "cached_quote", 2, 100 * (request.query["tier"] == "member"))


def test_case(cluster):
    # The check needs the state of one second before the first quote.
    time.sleep(2)
    for index in range(20):
        cluster.send_request("read", "GET", "/price", session=f"reader{index}")
        cluster.send_request("change", "PUT", "/price", {"price": index + 100}, session=index)
        tier = "member" if index >= 16 else "guest"
        cluster.send_request(tier, "GET", f"/quote?tier={tier}", session=f"customer{index}")
    outcomes = cluster.replay_traffic("v2")
    counts = {label: outcomes[label]["mismatch"] for label in ("member", "guest", "read")}
    exit_with_result({"member": 4, "guest": 0, "read": 0}, counts)


run_case(case, test_case)

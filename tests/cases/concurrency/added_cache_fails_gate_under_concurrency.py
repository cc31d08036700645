"""REVIEW-13: a correct candidate that adds a cache fails the gate as `not_reproduced`.

Trigger: the candidate caches the stock in memory, and each sale clears the cache under one lock,
so it never returns a stale value. Sales and reads of several sessions overlap.
Expected: every request is a match, and `report --check` exits with 0.
Actual: some reads are `not_reproduced`, and `report --check` exits with 1.
--control: the candidate has no cache.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from verdict_cluster import Case

REQUEST_COUNT = 100
case = Case(
    settings={"replay.call_window": '"1s"', "replay.candidate": '"v2"'},
    schema="CREATE TABLE items (id int PRIMARY KEY, stock int); INSERT INTO items VALUES (1, 900);",
    policy="""
[inbound."POST /sales"]
[inbound."GET /stock"]
keep = ["response.stock"]
[table.items]
keep = ["id", "stock"]
""",
)
cache_lock = threading.Lock()
cache = {}


@case.add_route("POST /sales")
def create_sale(request):
    with cache_lock:
        request.execute_sql("UPDATE items SET stock = stock - 1")
        cache.clear()
    return {}


@case.add_route("GET /stock")
def get_stock(request):
    with cache_lock:
        if IS_CONTROL or not request.is_regressed or not cache:
            cache.update(request.execute_sql("SELECT stock FROM items")[0])
        return dict(cache)


def test_case(cluster):
    def send_request(index):
        arguments = ("sale", "POST", "/sales", {}) if index % 2 else ("stock", "GET", "/stock")
        cluster.send_request(*arguments, session=f"customer{index}")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(send_request, range(REQUEST_COUNT)))
    match_count = sum(counter["match"] for counter in cluster.replay_traffic("v2").values())
    gate_status = cluster.check_gate()
    return gate_status == 0, (
        "expected: report --check exits 0; "
        f"actual: it exits {gate_status}, and {match_count} of {REQUEST_COUNT} requests match"
    )


case.run_test(test_case)

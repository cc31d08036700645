"""CLOCKED-4: a wrong response from the serving process matches if its own late work revises its verdict.

Trigger: the candidate caches a price under a key that lacks the customer, so a second customer gets the first one's.
That request is also the route's first with late work, which is an equal insert on both sides after 1 s.
Expected: the wrong response is no match, and the gate fails.
Cause: `decide_request` replaces the first verdict with that of a spare pair, which lacks the cache.
With --control, the insert precedes the response.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."GET /price"]
keep = ["query.item", "query.discount", "response.price"]
[table."*"]
keep = ["id", "discount"]
""",
    schema="CREATE TABLE discounts (id serial PRIMARY KEY, discount int);",
    settings={"replay.candidate": '"v2"'},
)
prices: dict[str, int] = {}


@case.add_route("GET /price")
def get_price(request):
    discount = int(request.query["discount"])
    price = 1000 - discount
    if request.is_regressed:
        price = prices.setdefault(request.query["item"], price)
    arguments = ["INSERT INTO discounts (discount) VALUES (%s)", discount]
    if discount and IS_CONTROL:
        request.execute_sql(*arguments)
    elif discount:
        threading.Timer(1, request.execute_sql, arguments).start()
    return {"price": price}


def test_case(cluster):
    for item in range(10):
        cluster.send_request("unaffected", "GET", f"/price?item={item}&discount=0")
    time.sleep(6)
    cluster.send_request("wrong", "GET", "/price?item=7&discount=100")
    for item in range(10, 20):
        time.sleep(0.3)
        cluster.send_request("unaffected", "GET", f"/price?item={item}&discount=0")
    return cluster.check_regression()


case.run_test(test_case)

"""CLOCKED-3: a wrong response from the serving process matches if another request's late work follows it.

Trigger: the candidate caches a price under a key that lacks the customer, so a second customer gets the first one's.
Just after that response, the first late work of another route runs, which is an equal insert on both sides.
Expected: the wrong response is no match, and the gate fails.
Cause: `execute_first` discards an execution that `is_mixed`, with its response, and a spare pair lacks the cache.
With --control, no request has late work.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."GET /price"]
keep = ["query.item", "query.discount", "response.price"]
[inbound."GET /menu"]
keep = ["query.page"]
[table."*"]
keep = ["id", "page"]
""",
    schema="CREATE TABLE page_views (id serial PRIMARY KEY, page int);",
    settings={"replay.candidate": '"v2"'},
)
prices: dict[str, int] = {}


@case.add_route("GET /price")
def get_price(request):
    price = 1000 - int(request.query["discount"])
    if request.is_regressed:
        price = prices.setdefault(request.query["item"], price)
    return {"price": price}


@case.add_route("GET /menu")
def get_menu(request):
    if request.query["page"] == "2" and not IS_CONTROL:
        threading.Timer(
            1, request.execute_sql, ["INSERT INTO page_views (page) VALUES (2)"]
        ).start()
    return {}


def test_case(cluster):
    for item in range(10):
        cluster.send_request("unaffected", "GET", f"/price?item={item}&discount=100")
        cluster.send_request("unaffected", "GET", "/menu?page=1")
    time.sleep(6)
    cluster.send_request("unaffected", "GET", "/menu?page=2")
    time.sleep(0.3)
    cluster.send_request("wrong", "GET", "/price?item=7&discount=0")
    time.sleep(2)
    cluster.send_request("unaffected", "GET", "/menu?page=1")
    return cluster.check_regression()


case.run_test(test_case)

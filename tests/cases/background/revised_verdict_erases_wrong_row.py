"""A wrong row from the serving process must not match if its request's own late work revises the verdict.

Trigger: the candidate caches a price under a key that lacks the customer, so a second customer's quote is stored with the
first one's. That request is also the route's first with late work, which is an equal insert on both sides after 1 s.
Expected: the wrong row is no match, and the gate fails.
With --control, the insert precedes the response.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."GET /price"]
keep = ["query.item", "query.discount"]
[table."*"]
keep = ["id", "discount", "price"]
""",
    schema="CREATE TABLE discounts (id serial PRIMARY KEY, discount int);"
    "CREATE TABLE quotes (id serial PRIMARY KEY, price int);",
    settings={"replay.candidate": '"v2"'},
)
prices: dict[str, int] = {}


@case.add_route("GET /price")
def get_price(request):
    discount = int(request.query["discount"])
    price = 1000 - discount
    if request.is_regressed:
        price = prices.setdefault(request.query["item"], price)
    request.execute_sql("INSERT INTO quotes (price) VALUES (%s)", price)
    arguments = ["INSERT INTO discounts (discount) VALUES (%s)", discount]
    if discount and IS_CONTROL:
        request.execute_sql(*arguments)
    elif discount:
        threading.Timer(1, request.execute_sql, arguments).start()
    return {}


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

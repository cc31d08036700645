"""ENGINE-16: after one outdated read of the control's cache, a wrong total of the serving process matches.

Trigger:  Both versions cache a price in memory for 2 s, and return a total beside a random quote ID. Staff change the price
          five times in the first 5 s. Later, v2 applies the last request's discount to four quotes that have none.
Expected: None of the four is a `match`, and `report --check` exits with 1.
Actual:   All four match, and `report --check` exits with 0.
Cause:    `Reexecution::add_round` and `update_decision` (`diff/src/reexecution.rs`) set `has_varied` when a spare pair's
          cache has another price. Nothing clears it, and `list_unexplained` (`diff/src/decision.rs`) then ignores the
          field in every request of the route that has one clean round.
--control leaves the changes of the price out.
Needs psycopg2.
"""

import time
import uuid

import psycopg2

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE dishes (id int PRIMARY KEY, price int); INSERT INTO dishes VALUES (1, 1000);",
    policy="""
[inbound."GET /quote"]
keep = ["query.discount", "response.total", "response.quote_id"]
[table.dishes]
keep = ["id", "price"]
""",
)
pending_discounts, price_cache = [], {"expires_at": 0}


@case.add_route("GET /quote")
def get_quote(request):
    discount = int(request.query.get("discount", 0))
    if request.is_regressed and discount:
        pending_discounts[:] = [discount]
    elif request.is_regressed and pending_discounts:
        discount = pending_discounts.pop()
    if time.monotonic() >= price_cache["expires_at"]:
        price_cache["price"] = request.execute_sql("SELECT price FROM dishes")[0]["price"]
        price_cache["expires_at"] = time.monotonic() + 2
    return {"total": price_cache["price"] - discount, "quote_id": str(uuid.uuid4())}


def test_case(cluster):
    connection = psycopg2.connect(cluster.database_url)
    connection.autocommit = True
    for index in range(60):
        if index % 12 == 5 and not IS_CONTROL:
            connection.cursor().execute("UPDATE dishes SET price = price + 10")
        cluster.send_request("unaffected", "GET", "/quote")
        time.sleep(0.08)
    time.sleep(2.5)
    for index in range(80):
        query = "?discount=500" if index % 20 == 10 else ""
        cluster.send_request("wrong" if index % 20 == 11 else "unaffected", "GET", "/quote" + query)
        time.sleep(0.05)
    return cluster.check_regression()


case.run_test(test_case)

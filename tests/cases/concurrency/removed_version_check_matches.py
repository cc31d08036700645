"""RECHECK-1: a candidate that has lost its optimistic lock matches, and passes the gate.

Trigger:  A request reads an order, gets a quote from a provider, and confirms the order unless its version has changed.
          During some calls, another service edits the order, so production answers 409. v2's UPDATE lacks the
          condition on the version: it answers 200, and confirms the edited order at the outdated quote.
Expected: Those requests are mismatches, and `report --check` exits with 1.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    The search finds the split view that reproduces production. `find_split_artifacts`
          (`engine/request/split_views.rs`) then ignores each difference that neither whole state shows, although
          the sides have the same statements in the same order.
--control edits those orders before their requests, and makes v2 refuse each edited order.
Needs psycopg2.
"""

import contextlib
import os
import time

import psycopg2

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, state text, version int);
INSERT INTO orders SELECT generate_series(7300, 7399), 'new', 1;
""",
    policy="""
[shared]
keep = ["request.order_id", "response.state"]
[inbound."POST /confirm"]
[outbound."POST /quotes"]
[table.orders]
keep = ["id", "state", "version"]
""",
)
ORDER_IDS, EDITED_IDS = range(7300, 7330), range(7304, 7330, 5)
database_urls = []


def edit_order(order_id):
    with contextlib.closing(psycopg2.connect(database_urls[0])) as connection, connection:
        statement = "UPDATE orders SET version = version + 1 WHERE id = %s"
        connection.cursor().execute(statement, (order_id,))


@case.add_provider_route("POST /quotes")
def create_quote(request):
    order_id = request.parse_json()["order_id"]
    time.sleep(0.05)
    if order_id in EDITED_IDS and not IS_CONTROL:
        edit_order(order_id)
    time.sleep(0.05)
    return {}


@case.add_route("POST /confirm")
def confirm_order(request):
    body = request.parse_json()
    with contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection, connection:
        cursor = connection.cursor()
        cursor.execute("SELECT version FROM orders WHERE id = %(order_id)s", body)
        [version] = cursor.fetchone()
        if IS_CONTROL and request.is_regressed and version > 1:
            return Response({"state": "conflict"}, 409)
        request.call_provider("POST", "/quotes", body)
        condition = "" if request.is_regressed else f" AND version = {version}"
        statement = "UPDATE orders SET state = 'confirmed' WHERE id = %(order_id)s"
        cursor.execute(statement + condition, body)
        if cursor.rowcount == 0:
            return Response({"state": "conflict"}, 409)
    return {"state": "confirmed"}


def test_case(cluster):
    database_urls.append(cluster.database_url)
    for order_id in ORDER_IDS:
        label = "edited" if order_id in EDITED_IDS else "unaffected"
        if label == "edited" and IS_CONTROL:
            edit_order(order_id)
        response = cluster.send_request(label, "POST", "/confirm", {"order_id": order_id})
        assert response.status == (409 if label == "edited" and not IS_CONTROL else 200)
    return cluster.check_regression()


case.run_test(test_case)

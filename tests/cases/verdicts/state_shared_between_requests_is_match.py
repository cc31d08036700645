"""VERDICT-4: a candidate that charges every customer the first customer's amount passes the
gate.

Trigger: the candidate keeps state from one request for the next, deterministically and without
any concurrency.
  charge  Its cache lacks the order in its key, so each row has the amount of the process's
  first order.
  line    It appends to a mutable default argument, so each row has the items of all earlier
  orders.
Only the rows show it. The requests are sent one at a time. Each route's first request is
correct.
Expected: no match for the others, and `report --check` exits with 1.
--control has the same wrong values without state: a constant amount and an additional item.
"""

import json
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE charges (id serial PRIMARY KEY, order_id int, amount int);
CREATE TABLE lines (id serial PRIMARY KEY, order_id int, items jsonb);
""",
    policy="""
[shared]
keep = ["request.order_id", "request.amount"]
[inbound."POST /charge"]
[inbound."POST /line"]
[table."*"]
keep = ["id", "order_id", "amount", "items[]"]
""",
)
AMOUNT_CACHE = {"amount": 1250} if IS_CONTROL else {}


@case.add_route("POST /charge")
def create_charge(request):
    body = request.parse_json()
    amount = AMOUNT_CACHE.setdefault(
        "amount" if request.is_regressed else ("amount", body["order_id"]), body["amount"]
    )
    request.execute_sql(
        "INSERT INTO charges (order_id, amount) VALUES (%s, %s)", body["order_id"], amount
    )
    return {}


def append_item(item, items=[]):  # noqa: B006 (the shared default is the regression)
    items.append(item)
    return items


@case.add_route("POST /line")
def create_line(request):
    body = request.parse_json()
    if not request.is_regressed:
        items = append_item(body["amount"], [])
    else:
        items = append_item(body["amount"], [1250]) if IS_CONTROL else append_item(body["amount"])
    request.execute_sql(
        "INSERT INTO lines (order_id, items) VALUES (%s, %s)", body["order_id"], json.dumps(items)
    )
    return {}


def test_case(cluster):
    for index in range(31):
        for name in ("charge", "line"):
            cluster.send_request(
                name if index else "unaffected",
                "POST",
                f"/{name}",
                {"order_id": 7300 + index, "amount": 1250 + 37 * index},
            )
            time.sleep(0.05)
    return cluster.check_regression()


case.run_test(test_case)

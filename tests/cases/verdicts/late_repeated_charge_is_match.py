"""VERDICT-1: a second charge, one second after the response, is a match.

Trigger: the candidate charges during the request, as production does, and again from a timer 1
s later, well within the default `call_window` of 5 s. The call carries the request's `baggage`.
Expected: mismatch, `repeated`.
Actual: every request is a match, and `report --check` exits with 0. (From 24 such requests on a
route, the gate reports a concurrency regression instead, and the verdicts stay `match`.)
--control makes the second charge before the response.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY, amount int);",
    policy="""
[shared]
keep = ["request.order_id", "request.amount"]
[inbound."POST /checkout"]
[outbound."POST /charges"]
[table.orders]
keep = ["id", "amount"]
""",
)
case.add_provider_route("POST /charges")(lambda request: {"ok": True})


@case.add_route("POST /checkout")
def create_order(request):
    body = request.parse_json()
    request.execute_sql("INSERT INTO orders VALUES (%s, %s)", body["order_id"], body["amount"])
    request.call_provider("POST", "/charges", body)
    if request.is_regressed and IS_CONTROL:
        request.call_provider("POST", "/charges", body)
    elif request.is_regressed:
        threading.Timer(1, request.call_provider, ("POST", "/charges", body)).start()
    return {}


def test_case(cluster):
    for index in range(20):
        cluster.send_request(
            "checkout", "POST", "/checkout", {"order_id": 7300 + index, "amount": 1250 + index}
        )
        time.sleep(0.1)
    return cluster.check_regression()


case.run_test(test_case)

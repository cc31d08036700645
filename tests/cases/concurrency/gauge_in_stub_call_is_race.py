"""ISSUER-3: a gauge in a call to a stub is a race if the request has the number 1.

Trigger: each request reports the number of requests in progress to a stub. v2 is correct but 40 ms
slower, and each request has `quantity: 1`.
Expected: the gate passes, as since the fix of TIMER-1.
--control: the quantity is 77.
"""

import os
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    schema="CREATE TABLE quotes (id serial PRIMARY KEY);",
    settings={
        "egress.stub": '[{ url = "http://metrics.test/events", body = "{}" }]',
        "replay.candidate": '"v2"',
    },
    policy='inbound."POST /orders".keep = ["request.quantity"]',
)
open_requests = set()


@case.add_route("POST /orders")
def create_order(request):
    open_requests.add(request)
    time.sleep(0.04 if request.is_regressed else 0)
    event = {"in_flight": len(open_requests)}
    open_requests.remove(request)
    if "SERVICE_VERSION" in os.environ:
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/events", event, headers, "metrics.test")
    return {}


def test_case(cluster):
    for _ in range(100):
        cluster.send_request("order", "POST", "/orders", {"quantity": 77 if IS_CONTROL else 1})
    outcomes = cluster.replay_traffic("v2")["order"]
    print(cluster.run_command("report", "--check"))
    exit_with_result({"match": 100, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case)

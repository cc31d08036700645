"""TIMER-1: a duration in a call to a stub makes a slower candidate a concurrency regression.

Trigger: the service reports each request's duration to a stubbed metrics endpoint. v2 takes 20 ms
longer. No request overlaps another in production, and the service has no shared state.
--control: v2 takes no longer.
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
    policy='shared.keep = ["request.order_id"]\ninbound."POST /orders" = {}',
)


@case.add_route("POST /orders")
def create_order(request):
    started_at = time.time()
    time.sleep(0.021 if request.is_regressed and not IS_CONTROL else 0.001)
    event = request.parse_json() | {"duration_ms": int((time.time() - started_at) * 1000)}
    if "SERVICE_VERSION" in os.environ:
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/events", event, headers, "metrics.test")
    return {}


def test_case(cluster):
    for order_id in range(123400, 123500):
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id})
        time.sleep(0.05)
    cluster.replay_traffic("v2")
    print(cluster.run_command("report", "--check"))
    exit_with_result({"gate": 0}, {"gate": cluster.run_gate()})


case.run_test(test_case)

"""RESTORE-4: a candidate that sends a text message to customers who opted out matches.

Trigger:  the control posts to a stub only if `notify` is 1. v2 posts in every request.
Expected: each request with `notify=0` is a mismatch, and the gate fails.
Cause:    `compare_calls` (crates/diff/src/channel/calls.rs) takes a stub for a new dependency if the
          control does not call it in the same request.
--control: the sides are swapped, so v2 omits the message.
"""

import os

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={
        "egress.stub": '[{ url = "http://sms.test/messages", body = "{}" }]',
        "replay.candidate": '"v2"',
    },
    policy='[inbound."POST /orders"]\nkeep = ["query.notify"]',
)


@case.add_route("POST /orders")
def create_order(request):
    should_notify = request.query["notify"] == "1" or request.is_regressed != IS_CONTROL
    if "SERVICE_VERSION" in os.environ and should_notify:
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/messages", {"text": "sent"}, headers, "sms.test")
    return {}


def test_case(cluster):
    for _ in range(10):
        cluster.send_request("subscribed", "POST", "/orders?notify=1", {})
        cluster.send_request("opted_out", "POST", "/orders?notify=0", {})
    outcomes = cluster.replay_traffic("v2")["opted_out"]
    exit_with_result({"mismatch": 10, "gate": 1}, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case)

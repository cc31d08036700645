"""WIRE-2: production's own version fails the gate if its calls to a stub are sampled at random.

Trigger:  each request has two analytics events, and sends each to a stubbed host with probability 0.5.
Expected: no mismatch, and the gate passes.
Actual:   the gate fails with a concurrency regression.
Cause:    `compare_calls` (crates/diff/src/channel/calls.rs) pairs the candidate's `start` event with the
          control's `end` event. Production has no value for a `#shared` field, so every such
          difference counts as "candidate only", and none as "control only".
--control: both events are always sent.
"""

import os
import random

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={
        "egress.stub": '[{ url = "http://analytics.test/events", body = "{}", telemetry = true }]'
    },
    policy='[inbound."GET /menu"]',
)


@case.add_route("GET /menu")
def get_menu(request):
    for name in ("start", "end"):
        if "SERVICE_VERSION" in os.environ and (IS_CONTROL or random.random() < 0.5):
            headers = {"baggage": request.headers["baggage"]}
            send_request(80, "POST", "/events", {"name": name}, headers, "analytics.test")
    return {}


def test_case(cluster):
    for _ in range(600):
        cluster.send_request("menu", "GET", "/menu")
    mismatch_count = cluster.replay_traffic("v1")["menu"]["mismatch"]
    print(cluster.run_command("report", "--check"))
    exit_with_result(
        {"mismatch_count": 0, "gate_exit_status": 0},
        {"mismatch_count": mismatch_count, "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)

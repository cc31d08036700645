"""With `virtual_clock = false`, a candidate that omits a write without `baggage` to a stub is a mismatch.

Trigger: v2 sends no text message on one of two routes.
"""

import os

from cluster import send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={
        "egress.stub": '[{ url = "http://sms.test/messages", body = "{}" }]',
        "replay.candidate": '"v2"',
        "replay.virtual_clock": "false",
    },
    policy='[inbound."POST /omitted"]\n[inbound."POST /unchanged"]',
)


@case.add_route("POST /{defect}")
def notify_customer(request):
    is_omitted = request.is_regressed and request.path_parameters["defect"] == "omitted"
    if "SERVICE_VERSION" in os.environ and not is_omitted:
        send_request(80, "POST", "/messages", {"text": "sent"}, host="sms.test")
    return {}


def test_case(cluster):
    expected = {"omitted": {"mismatch": 1}, "unchanged": {"match": 1}}
    for label in expected:
        cluster.send_request(label, "POST", f"/{label}", {})
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(expected, {label: dict(outcomes[label]) for label in expected})


case.run_test(test_case)

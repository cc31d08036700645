"""M15: a candidate that omits a call without `baggage` to a stubbed provider matches.

Trigger: v2 sends no text message.
Expected: the request is a mismatch.
Actual: it matches.
Cause: such calls are not recorded, since most are a poller's or an exporter's
(crates/replay/src/instance/recorder.rs).
"""

import os

from cluster import send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={
        "egress.stub": '[{ url = "http://sms.test/messages", body = "{}" }]',
        "replay.candidate": '"v2"',
    },
    policy='[inbound."POST /notifications"]',
)


@case.add_route("POST /notifications")
def notify_customer(request):
    if os.environ.get("SERVICE_VERSION") == "v1":
        send_request(80, "POST", "/messages", {"text": "sent"}, host="sms.test")
    return {}


def test_case(cluster):
    cluster.send_request("stub", "POST", "/notifications", {})
    exit_with_result({"mismatch": 1}, dict(cluster.replay_traffic("v2")["stub"]))


case.run_test(test_case)

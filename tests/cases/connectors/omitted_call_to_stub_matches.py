"""M15: a candidate that omits or repeats a call to a stubbed provider matches.

Trigger: v2 sends no text message on one route, and two on another. Every process also fetches a
token from a stub at random intervals.
Expected: every request matches on v1, and each of those two routes is a mismatch on v2.
Actual: every request matches on v2.
Cause: only the content of such calls was compared (crates/diff/src/channel/calls.rs).
"""

import os
import random

from cluster import send_request
from user_cluster import Case

case = Case(
    settings={"egress.stub": '[{ url = "http://sms.test/{name}", body = "{}" }]'},
    policy="""
[inbound."POST /omitted"]
[inbound."POST /repeated"]
[inbound."POST /unchanged"]
""",
)
tokens = []


@case.add_route("POST /{defect}")
def notify_customer(request):
    defect = request.path_parameters["defect"] if request.is_regressed else None
    targets = ["/messages"] * {"omitted": 0, "repeated": 2}.get(defect, 1)
    try:
        tokens.pop()
    except IndexError:
        targets.append("/token")
        tokens.extend(range(random.randrange(5, 15)))
    if "SERVICE_VERSION" in os.environ:
        for target in targets:
            headers = {"baggage": request.headers["baggage"]}
            send_request(80, "POST", target, {"text": "sent"}, headers, "sms.test")
    return {}


def test_case(cluster):
    for label in ["omitted", "repeated"] * 2 + ["unchanged"] * 40:
        cluster.send_request(label, "POST", f"/{label}", {})
    cluster.check_verdicts(["omitted", "repeated"])


case.run_test(test_case)

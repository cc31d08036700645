"""M15: a candidate that sends a wrong call without `baggage` to a stubbed provider matches.

Trigger:  on one route, v2 sends another text. On another, it omits a message that follows a timer.
Expected: both requests are mismatches.
Actual:   both match.
Cause:    only the path of such a call was compared, and only before the first timer.
"""

import os
import threading

from cluster import Request, Response, send_request
from user_cluster import Case, UserCluster

case = Case(
    'inbound = { "POST /text" = {}, "POST /late" = {} }',
    settings={"egress.stub": '[{ url = "http://sms.test/{name}", body = "{}" }]'},
)


def send_message(name: str, text: str) -> None:
    if "SERVICE_VERSION" in os.environ:
        send_request(80, "POST", f"/{name}", {"text": text}, host="sms.test")


@case.add_route("POST /text")
def notify_customer(request: Request) -> Response:
    send_message("messages", "cancelled" if request.is_regressed else "confirmed")
    return Response({})


@case.add_route("POST /late")
def remind_customer(request: Request) -> Response:
    if not request.is_regressed:
        threading.Timer(0.5, send_message, ("reminders", "ready")).start()
    return Response({})


def test_case(cluster: UserCluster) -> None:
    for label in ("text", "late"):
        cluster.send_request(label, "POST", f"/{label}", {})
    cluster.check_verdicts(["text", "late"])


case.run_test(test_case)

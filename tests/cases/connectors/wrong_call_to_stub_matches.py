"""M15: the content of a call that a stub or a context-free recording answers is not compared.

Trigger: v2 sends another text to a stubbed provider, and asks a context-free route for another
currency. Both calls have a random ID. Every process also fetches a token once, with a random ID.
Expected: every request matches on v1, and is a mismatch on v2.
Actual: every request matches on v2.
Cause: crates/replay/src/instance/recorder.rs did not record such calls.
"""

import os
import uuid

from cluster import send_request
from user_cluster import Case

STUB_HOST = "sms.test"
case = Case(
    settings={
        "capture.context_free_routes": '["POST /token", "POST /rates"]',
        "egress.stub": f'[{{ url = "http://{STUB_HOST}/messages", body = "{{}}" }}]',
    },
    policy="""
[inbound."POST /notifications"]
[inbound."POST /quotes"]
[outbound."POST 127.0.0.1/token"]
[outbound."POST 127.0.0.1/rates"]
""",
)
tokens = []


def fetch_token(request):
    if not tokens:
        tokens.append(request.call_provider("POST", "/token", {"nonce": str(uuid.uuid4())}))


@case.add_route("POST /notifications")
def notify_customer(request):
    fetch_token(request)
    message = {"id": str(uuid.uuid4()), "text": "cancelled" if request.is_regressed else "sent"}
    if "SERVICE_VERSION" in os.environ:
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/messages", message, headers, STUB_HOST)
    return {}


@case.add_route("POST /quotes")
def create_quote(request):
    fetch_token(request)
    query = {"id": str(uuid.uuid4()), "currency": "USD" if request.is_regressed else "EUR"}
    request.call_provider("POST", "/rates", query)
    return {}


@case.add_provider_route("POST /{name}")
def answer_call(request):
    return {}


def test_case(cluster):
    for _ in range(5):
        cluster.send_request("stub", "POST", "/notifications", {})
        cluster.send_request("context_free", "POST", "/quotes", {})
    cluster.check_verdicts(["stub", "context_free"])


case.run_test(test_case)

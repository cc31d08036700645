"""MUTANT-1: a call whose signature does not cover the bytes that it sends matches.

Trigger: the service signs `json.dumps(event)` with HMAC, and sends it with `json=event`. v2 serializes
the body without spaces, as a change from requests to httpx does, and still signs the former bytes. The
receiver rejects every call. With --control, v2 signs with another key.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: the bodies are equal as JSON and the signature headers are equal, so `walk_calls`
(diff/src/channel/calls.rs) finds nothing. `hash_signatures` (channel/credential.rs) tests only for
different signatures over equal bytes, and not for an equal signature over different bytes.

With --refactoring, v2 signs the compact bytes that it sends, which is correct, and must pass the gate.
"""

import hmac
import json
import os
import sys

from cluster import IS_CONTROL, Response
from regression_fixture import check_rejected_regression
from user_cluster import Case, exit_with_result

SECRET = "sandbox-webhook-secret-0123456789abcdef"
IS_REFACTORING = "--refactoring" in sys.argv or os.environ.get("IS_REFACTORING") == "1"
case = Case(
    'shared.keep = ["body.amount"]\ninbound."POST /events" = {}\noutbound."POST /hooks" = {}',
    environment={"WEBHOOK_SECRET": SECRET, "IS_REFACTORING": str(int(IS_REFACTORING))},
)


def sign_content(secret, content):
    return "sha256=" + hmac.new(secret.encode(), content, "sha256").hexdigest()


@case.add_provider_route("POST /hooks")
def verify_event(request):
    is_valid = request.headers["x-hub-signature-256"] == sign_content(SECRET, request.body)
    return Response({}, 200 if is_valid else 401)


@case.add_route("POST /events")
def send_event(request):
    event, secret = request.parse_json(), os.environ["WEBHOOK_SECRET"]
    content = signed_content = json.dumps(event).encode()
    if request.is_regressed and IS_CONTROL:
        secret += "2"
    elif request.is_regressed:
        content = json.dumps(event, separators=(",", ":")).encode()
    signature = sign_content(secret, content if IS_REFACTORING else signed_content)
    headers = {"content-type": "application/json", "x-hub-signature-256": signature}
    return request.call_provider("POST", "/hooks", content, headers)


def test_case(cluster):
    requests = [("event", "/events", {"amount": 1000 + 137 * index}) for index in range(12)]
    if not IS_REFACTORING:
        check_rejected_regression(cluster, requests)
    for label, target, body in requests:
        assert cluster.send_request(label, "POST", target, body).status == 200
    cluster.replay_traffic("v2")
    exit_with_result(0, cluster.run_gate())


case.run_test(test_case)

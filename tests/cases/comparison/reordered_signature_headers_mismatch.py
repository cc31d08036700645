"""RETEST-21: a webhook with two valid signatures is a mismatch if the candidate sends the headers in another order.

Trigger: the service signs a webhook as GitHub does, with `x-hub-signature` (SHA-1) and `x-hub-signature-256`. v2 sends
the same body and the same two headers, in the other order. With --control, the order is equal.
Expected: no request is a mismatch, since the order of headers is not compared.
Cause: `mark_verified_signature` (replay/src/credentials/body_signature.rs) marks only the first header that verifies,
so `replace_verified_signatures` (diff/src/channel/calls.rs) replaces another header on each side.
"""

import hmac
import json
import os

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    'shared.keep = ["body.id"]\ninbound."POST /orders" = {}\noutbound."POST /hooks" = {}',
    environment={"HOOK_SECRET": "sandbox-secret-0123456789"},
    settings={"replay.candidate": '"v2"'},
)


@case.add_provider_route("POST /hooks")
def receive_hook(request):
    return {}


@case.add_route("POST /orders")
def create_order(request):
    body, secret = json.dumps(request.parse_json()).encode(), os.environ["HOOK_SECRET"].encode()
    headers = [
        ("x-hub-signature", "sha1=" + hmac.new(secret, body, "sha1").hexdigest()),
        ("x-hub-signature-256", "sha256=" + hmac.new(secret, body, "sha256").hexdigest()),
    ]
    if request.is_regressed and not IS_CONTROL:
        headers.reverse()
    request.call_provider(
        "POST", "/hooks", body, {"content-type": "application/json", **dict(headers)}
    )
    return {}


def test_case(cluster):
    for identifier in range(7100, 7112):
        cluster.send_request("order", "POST", "/orders", {"id": identifier})
    exit_with_result({"match": 12}, dict(cluster.replay_traffic("v2")["order"]))


case.run_test(test_case)

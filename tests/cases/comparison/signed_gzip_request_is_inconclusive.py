"""AFTER-7: a compressed webhook whose signature's header has another name fails production's own version.

Trigger: the sender compresses the body, and puts its HMAC in `x-webhook-auth`, which the policy declares. With --control, the
header is `x-signature`.
Expected: every request matches, and the gate passes.
Cause: `restore_gzip` (replay/src/content_coding.rs) compresses the body after the signer has signed the plain one. It knows
a signature only by words in its header's name, not by the policy.
"""

import gzip
import hmac
import json
import os

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

REQUEST_COUNT, HEADER = 20, "x-signature" if IS_CONTROL else "x-webhook-auth"
case = Case(
    f'inbound."POST /events".keep = ["body.count"]\n[signature.events]\nheader = "{HEADER}"\nsecret_variable = "SECRET"\n',
    environment={"SECRET": "sandbox-secret"},
    production_environment={"SECRET": "production-secret"},
)


@case.add_route("POST /events")
def create_event(request):
    expected = hmac.new(os.environ["SECRET"].encode(), request.body, "sha256").hexdigest()
    if request.headers.get(HEADER) != expected:
        return Response({}, 401)
    is_compressed = request.headers.get("content-encoding") == "gzip"
    return json.loads(gzip.decompress(request.body) if is_compressed else request.body)


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        body = gzip.compress(json.dumps({"count": index}).encode())
        headers = {
            "content-type": "application/json",
            "content-encoding": "gzip",
            HEADER: hmac.new(b"production-secret", body, "sha256").hexdigest(),
        }
        assert cluster.send_request("event", "POST", "/events", body, headers).status == 200
    outcomes = dict(cluster.replay_traffic("v1")["event"])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)

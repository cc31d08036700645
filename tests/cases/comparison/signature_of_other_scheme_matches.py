"""MUTANT-1: a call's signature over other bytes matches if the signed content is neither `BODY` nor `TIME.BODY`.

Trigger:  the service signs `v0:BODY` with HMAC. v2 sends compact JSON, and still signs the former bytes.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: the signed content is `BODY`.
"""

import hmac
import json
import os

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

PREFIXES = select_variants(baseline=b"", prefixed=b"v0:")
case = Case(
    'shared.keep = ["body.amount"]\noutbound."POST /hooks" = {}' + declare_routes(PREFIXES),
    CANDIDATE_V2,
    environment={"WEBHOOK_SECRET": "sandbox-webhook-secret-0123456789abcdef"},
)
case.add_provider_route("POST /hooks")(lambda request: {})


@case.add_route("POST /{label}")
def send_event(request):
    content = json.dumps(request.parse_json()).encode()
    signed_content = PREFIXES[request.path_parameters["label"]] + content
    digest = hmac.new(os.environ["WEBHOOK_SECRET"].encode(), signed_content, "sha256").hexdigest()
    headers = {"content-type": "application/json", "x-hub-signature-256": f"sha256={digest}"}
    body = content.replace(b" ", b"") if request.is_regressed else content
    request.call_provider("POST", "/hooks", body, headers)
    return {}


def test_case(cluster):
    for label in PREFIXES:
        for amount in range(1000, 1005):
            cluster.send_request(label, "POST", f"/{label}", {"amount": amount})
    check_wrong_candidate(cluster)


case.run_test(test_case)

"""CALLER-11: a service that verifies SQS's `MD5OfMessageBody`, as the AWS SDK for JavaScript does, gets no conclusive verdict.

Trigger:  each order sends a message with the current time, and fails unless the answer has that message's digest.
Expected: production's own version matches.
Actual:   the recorded answer has the digest of production's message, so both sides fail.
Baseline: the service does not verify the digest.
"""

import datetime
import hashlib
import json

from baseline_checks import check_outcome, declare_routes, select_labels
from cluster import Response
from user_cluster import Case, HarnessError

LABELS = select_labels("verified")
case = Case(
    'outbound."POST /messages".keep = ["body.*", "body.MessageBody.*"]' + declare_routes(LABELS)
)


def compute_digest(message):
    return hashlib.md5(message["MessageBody"].encode()).hexdigest()


case.add_provider_route("POST /messages")(
    lambda request: {"MD5OfMessageBody": compute_digest(request.parse_json())}
)


@case.add_route("POST /{label}")
def create_order(request):
    message = {
        "MessageBody": json.dumps({"created_at": datetime.datetime.now(datetime.UTC).isoformat()})
    }
    answer = request.call_provider("POST", "/messages", message).parse_json()
    is_valid = answer["MD5OfMessageBody"] == compute_digest(message)
    return Response({}, 200 if is_valid or request.path_parameters["label"] == "baseline" else 500)


def test_case(cluster):
    for label in LABELS * 3:
        if cluster.send_request(label, "POST", f"/{label}").status != 200:
            raise HarnessError(f"production has failed /{label}")
    check_outcome(cluster, "match", "v1")


case.run_test(test_case)

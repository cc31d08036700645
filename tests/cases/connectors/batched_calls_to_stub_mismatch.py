"""ISSUER-4, RESTORE-4: calls to a stub that the candidate batches are a mismatch, unless the stub has `telemetry = true`.

Trigger:  v1 sends a span in each request, and v2 sends the same spans in batches of 20.
Expected: every request matches.
Actual:   they are mismatches.
Baseline: the stub has `telemetry = true`.
"""

import collections
import os

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_labels
from cluster import send_request
from user_cluster import Case

LABELS = select_labels("plain")
STUBS = """[{ url = "http://traces.test/baseline", body = "{}", telemetry = true },
    { url = "http://traces.test/plain", body = "{}" }]"""
case = Case(declare_routes(LABELS), {**CANDIDATE_V2, "egress.stub": STUBS})
span_counts = collections.Counter()


@case.add_route("POST /{label}")
def create_order(request):
    label = request.path_parameters["label"]
    span_counts[label] += 1
    if (
        "SERVICE_VERSION" in os.environ
        and span_counts[label] % (20 if request.is_regressed else 1) == 0
    ):
        send_request(80, "POST", f"/{label}", {}, host="traces.test")
    return {}


def test_case(cluster):
    for label in LABELS * 4:
        cluster.send_request(label, "POST", f"/{label}")
    check_outcome(cluster, "match")


case.run_test(test_case)

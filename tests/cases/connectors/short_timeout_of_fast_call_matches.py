"""RELAY-6: a timeout that is too short for a call of under 10 ms matches.

Trigger:  the provider takes 4 ms, and v2 waits for half of that.
Expected: every request is a mismatch.
Actual:   they match.
Baseline: the provider takes 100 ms.
"""

import contextlib
import http.client
import os
import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from cluster import Response
from user_cluster import Case

LATENCY_SECONDS = select_variants(baseline=0.1, fast=0.004)
case = Case(
    'outbound."POST /rates/{label}".keep = ["path.label"]' + declare_routes(LATENCY_SECONDS),
    CANDIDATE_V2,
)


@case.add_provider_route("POST /rates/{label}")
def compute_rate(request):
    time.sleep(LATENCY_SECONDS[request.path_parameters["label"]])
    return {}


@case.add_route("POST /{label}")
def get_rate(request):
    label = request.path_parameters["label"]
    timeout_seconds = LATENCY_SECONDS[label] / 2 if request.is_regressed else 30
    connection = http.client.HTTPConnection(
        "127.0.0.1", int(os.environ["RECORDER_PORT"]), timeout_seconds
    )
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("POST", f"/rates/{label}", None, {"baggage": request.headers["baggage"]})
        connection.getresponse().read()
        return {}
    return Response({}, 504)


def test_case(cluster):
    for label in list(LATENCY_SECONDS) * 8:
        cluster.send_request(label, "POST", f"/{label}")
    check_wrong_candidate(cluster)


case.run_test(test_case)

"""PROTOCOL-7: a difference that a frozen wall clock causes is blamed, unless it is a 5xx status or a tie among rows.

Trigger:  v2 reads the clock in nanoseconds before and after a computation, and answers 409 unless it has advanced.
Expected: no request is a mismatch.
Actual:   every request is.
Baseline: the status is 500.
"""

import time

from baseline_checks import CANDIDATE_V2, check_mismatches, declare_routes, select_variants
from cluster import Response
from user_cluster import Case

ERROR_STATUSES = select_variants(baseline=500, conflict=409)
case = Case(declare_routes(ERROR_STATUSES), CANDIDATE_V2)


@case.add_route("POST /{label}")
def append_events(request):
    first_event_id = time.time_ns()
    sum(range(10_000))
    if request.is_regressed and time.time_ns() <= first_event_id:
        return Response({}, ERROR_STATUSES[request.path_parameters["label"]])
    return {}


def test_case(cluster):
    for label in list(ERROR_STATUSES) * 2:
        cluster.send_request(label, "POST", f"/{label}")
    check_mismatches(cluster, is_expected=False)


case.run_test(test_case)

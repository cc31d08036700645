"""DURATION-1: a wrong constant is taken for a duration if its change fits that of the latency.

Trigger:  v2 waits 50 ms in place of 10 ms, and returns a fee of 50 cents in place of 10.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: both versions wait 10 ms.
"""

import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

CANDIDATE_DELAY_SECONDS = select_variants(baseline=0.01, slower=0.05)
case = Case(
    'shared.keep = ["body.fee_cents"]' + declare_routes(CANDIDATE_DELAY_SECONDS), CANDIDATE_V2
)


@case.add_route("POST /{label}")
def compute_fee(request):
    time.sleep(
        CANDIDATE_DELAY_SECONDS[request.path_parameters["label"]] if request.is_regressed else 0.01
    )
    return {"fee_cents": 50 if request.is_regressed else 10}


def test_case(cluster):
    for label in list(CANDIDATE_DELAY_SECONDS) * 6:
        cluster.send_request(label, "POST", f"/{label}")
    check_wrong_candidate(cluster)


case.run_test(test_case)

"""REVIEW-14: a measured duration is a mismatch if it covers only a part of the sides' difference in speed.

Trigger:  a search returns `took_ms`, which is 50 in production's version and 10 in the candidate. The candidate also
          saves 200 ms outside the measured part.
Expected: every request matches.
Actual:   every request is a mismatch.
Baseline: the versions differ only in the measured part.
"""

import time

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_variants
from user_cluster import Case

UNMEASURED_SECONDS = select_variants(baseline=0, partial=0.2)
case = Case('shared.keep = ["body.took_ms"]' + declare_routes(UNMEASURED_SECONDS), CANDIDATE_V2)


@case.add_route("POST /{label}")
def search_products(request):
    if not request.is_regressed:
        time.sleep(UNMEASURED_SECONDS[request.path_parameters["label"]])
    start_seconds = time.perf_counter()
    time.sleep(0.01 if request.is_regressed else 0.05)
    return {"took_ms": round((time.perf_counter() - start_seconds) * 1000, 1)}


def test_case(cluster):
    for label in list(UNMEASURED_SECONDS) * 6:
        cluster.send_request(label, "POST", f"/{label}")
    check_outcome(cluster, "match")


case.run_test(test_case)

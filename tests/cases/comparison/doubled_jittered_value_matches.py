"""MUTANT-8: a jittered value that is wrong by a factor below 3 matches if its route also has larger values.

Trigger:  a route returns a lifetime of a day for some requests and of 20 minutes for others, each with a jitter of 10%.
          v2 doubles the short one.
Expected: each request with the short lifetime is a mismatch.
Actual:   they match.
Baseline: v2 has 7 times the short lifetime.
"""

import random

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

FACTORS = select_variants(baseline=7, doubled=2)
case = Case('shared.keep = ["body.id", "body.lifetime"]' + declare_routes(FACTORS), CANDIDATE_V2)


@case.add_route("POST /{label}")
def compute_lifetime(request):
    factor = FACTORS[request.path_parameters["label"]] if request.is_regressed else 1
    seconds = 86_400 if request.parse_json()["id"] % 2 else 1200 * factor
    return {"lifetime": int(seconds * random.uniform(0.9, 1.1))}


def test_case(cluster):
    for index in range(10):
        for label in FACTORS:
            cluster.send_request("unaffected", "POST", f"/{label}", {"id": 7101 + 2 * index})
            cluster.send_request(label, "POST", f"/{label}", {"id": 7102 + 2 * index})
    check_wrong_candidate(cluster)


case.run_test(test_case)

"""VALUE-2, MUTANT-16: a random code from too few values matches in a short run, unless an edge is constant.

Trigger:  v2 draws a code of 6 digits from 9,000 values that are spread over the range, in place of 900,000.
Expected: the route has a mismatch.
Actual:   every request matches.
Baseline: the 9,000 values are consecutive, so their first digit is constant.
"""

import random

from baseline_checks import CANDIDATE_V2, check_mismatches, declare_routes, select_variants
from user_cluster import Case

STRIDES = select_variants(baseline=1, spread=99)
case = Case('shared.keep = ["body.code"]' + declare_routes(STRIDES), CANDIDATE_V2)


@case.add_route("POST /{label}")
def create_code(request):
    stride = STRIDES[request.path_parameters["label"]]
    offset = random.randrange(9_000) * stride if request.is_regressed else random.randrange(900_000)
    return {"code": str(100_000 + offset)}


def test_case(cluster):
    for label in list(STRIDES) * 40:
        cluster.send_request(label, "POST", f"/{label}")
    check_mismatches(cluster, is_expected=True)


case.run_test(test_case)

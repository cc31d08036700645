"""ADOPT-7: a correct candidate that newly checks a token's constant prefix is blamed.

Trigger:  every token starts with `gl_`, and the candidate refuses one that does not.
Expected: every request matches.
Actual:   masking replaces the prefix, so every request is a mismatch.
Baseline: the prefix is `r:`, which masking keeps.
"""

import hashlib

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_variants
from cluster import Response
from user_cluster import Case

PREFIXES = select_variants(baseline="r:", other_prefix="gl_")
case = Case(declare_routes(PREFIXES), CANDIDATE_V2)


@case.add_route("POST /{label}")
def verify_token(request):
    is_valid = request.parse_json()["token"].startswith(PREFIXES[request.path_parameters["label"]])
    return Response({}, 400 if request.is_regressed and not is_valid else 200)


def test_case(cluster):
    for label, prefix in PREFIXES.items():
        for index in range(3):
            token = prefix + hashlib.sha256(b"%d" % index).hexdigest()[:32]
            cluster.send_request(label, "POST", f"/{label}", {"token": token})
    check_outcome(cluster, "match")


case.run_test(test_case)

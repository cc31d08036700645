"""MUTANT-2: a call's JSON Web Token matches with a constant `jti`, or with a past `exp` and no `iat`.

Trigger:  v2 has one `jti` in all tokens, which a provider refuses as a replay, or `exp = now - 300` without `iat`.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: the same past `exp` in a token with `iat`.
"""

import os
import time
import uuid

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_labels
from store_fixture import create_case, run_case

# isort: split
import jwt

LABELS = select_labels("constant_jti", "without_iat")
case = create_case(
    'outbound."POST /charges" = {}' + declare_routes(LABELS),
    settings=CANDIDATE_V2,
    environment={"APP_KEY": "sandbox-signing-key-0123456789abcdef0123"},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /{label}")
def create_charge(request):
    label, now = request.path_parameters["label"], int(time.time())
    claims = {"iss": "shop", "iat": now, "exp": now + 300, "jti": str(uuid.uuid4())}
    if label == "without_iat":
        del claims["iat"]
    if request.is_regressed:
        claims |= {"jti": str(uuid.UUID(int=7))} if label == "constant_jti" else {"exp": now - 300}
    token = jwt.encode(claims, os.environ["APP_KEY"])
    request.call_provider("POST", "/charges", {}, {"authorization": f"Bearer {token}"})
    return {}


def test_case(cluster):
    for label in LABELS * 10:
        cluster.send_request(label, "POST", f"/{label}", {})
    check_wrong_candidate(cluster)


run_case(case, test_case)

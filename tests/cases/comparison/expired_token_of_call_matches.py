"""MUTANT-2: a call whose JSON Web Token has expired, or has no expiry, matches.

Trigger: the service signs a client assertion for each call, with PyJWT. On `/expired`, v2 has
`exp = 300` in place of `now + 300`. On `/milliseconds`, its times are in milliseconds. On `/missing`, it
has no `exp`. The provider rejects every call. With --control, v2 has a wrong `aud`.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `hash_claims` (diff/src/channel/credential.rs) drops `ISSUE_CLAIMS` with their names, although
both sides have one virtual clock, and `exp - iat` does not depend on when a token was issued.
"""

import os
import time

from cluster import IS_CONTROL, Response
from regression_fixture import check_rejected_regression
from store_fixture import create_case, run_case

# isort: split
import jwt

KEY = "sandbox-signing-key-0123456789abcdef0123"
NAMES = ["expired", "milliseconds", "missing"]
case = create_case(
    'outbound."POST /charges" = {}\n' + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES),
    environment={"APP_KEY": KEY},
)


@case.add_provider_route("POST /charges")
def verify_token(request):
    token = request.headers["authorization"].split()[1]
    try:
        jwt.decode(token, KEY, ["HS256"], audience="pay", options={"require": ["exp"]})
    except jwt.InvalidTokenError:
        return Response({}, 401)
    return {}


@case.add_route("POST /{name}")
def create_charge(request):
    now = int(time.time())
    claims = {"iss": "shop", "aud": "pay", "iat": now, "exp": now + 300}
    match request.is_regressed and ("audience" if IS_CONTROL else request.path_parameters["name"]):
        case "audience":
            claims["aud"] = "payments"
        case "expired":
            claims["exp"] = 300
        case "milliseconds":
            claims |= {"iat": now * 1000, "exp": now * 1000 + 300}
        case "missing":
            del claims["exp"]
    token = jwt.encode(claims, os.environ["APP_KEY"])
    return request.call_provider("POST", "/charges", {}, {"authorization": f"Bearer {token}"})


def test_case(cluster):
    check_rejected_regression(cluster, [(it, f"/{it}", {}) for it in NAMES for _ in range(10)])


run_case(case, test_case)

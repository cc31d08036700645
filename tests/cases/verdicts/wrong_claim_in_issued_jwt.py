"""VERDICT-13: a login that issues a JWT for the wrong user, or with the wrong lifetime, is a
match.

Trigger: the service issues an HS256 JWT with a random `jti`, in the body or in a cookie.
  subject   The candidate puts the store's ID in `sub`, instead of the user's.
  lifetime  Its `exp` is 60 times too far away.
Expected: mismatch. Only `jti` and the signature vary between executions of the control.
Actual: every request is a match, and `report --check` exits with 0. Nothing is listed under
Untested for it.
Cause: crates/diff/src/pair.rs:303-322 treats the JWT as one random token, and no claim is
decoded. profile/format.rs:103-122 checks only its length, character classes and header.

--control has no `jti`.
"""

import base64
import hmac
import json
import time
import uuid

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[shared]
keep = ["request.user_id", "request.store_id", "claim.sub", "claim.exp"]
[inbound."POST /subject"]
[inbound."POST /lifetime"]
""",
)


def encode_segment(value):
    return base64.urlsafe_b64encode(value).rstrip(b"=").decode()


def create_token(subject, lifetime_seconds):
    claims = {
        "sub": subject,
        "exp": int(time.time()) + lifetime_seconds,
        "jti": None if IS_CONTROL else str(uuid.uuid4()),
    }
    text = (
        encode_segment(b'{"alg":"HS256","typ":"JWT"}')
        + "."
        + encode_segment(json.dumps(claims).encode())
    )
    return text + "." + encode_segment(hmac.digest(b"invented-key", text.encode(), "sha256"))


@case.add_route("POST /subject")
def issue_access_token(request):
    return {
        "access": create_token(
            request.parse_json()["store_id" if request.is_regressed else "user_id"], 3600
        )
    }


@case.add_route("POST /lifetime")
def issue_cookie(request):
    token = create_token(
        request.parse_json()["user_id"], 3600 * (60 if request.is_regressed else 1)
    )
    return Response({}, 200, {"set-cookie": f"login={token}; Path=/; HttpOnly"})


def test_case(cluster):
    for index in range(12):
        for name in ("subject", "lifetime"):
            cluster.send_request(
                name, "POST", f"/{name}", {"user_id": 4100 + index, "store_id": 7300 + index}
            )
    return cluster.check_regression()


case.run_test(test_case)

"""USER-7: if a JWT that the service issues has a random `jti`, none of its claims is compared.

Trigger: a login returns a JWT with a `jti`, as most libraries add. The candidate gives it
another user's `sub`, the role `admin` instead of `guest`, or a lifetime of 900,000 s instead of
900 s. The policy keeps `sub` and `role`, and `exp` is always kept.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff never decodes a JWT, although masking does. `list_changed_terms`
(crates/diff/src/pair.rs:320-322) takes it as one random token, of which `ValueFormat::accepts`
(crates/diff/src/profile/format.rs) checks length, characters and prefix.
--control: the token has no `jti`.
"""

import base64
import hmac
import json
import time
import uuid

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"'},
    policy="""
[shared]
keep = ["claim.sub", "claim.role"]
[inbound."POST /login/{defect}"]
keep = ["path.defect", "request.user_id"]
""",
)


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


@case.add_route("POST /login/{defect}")
def issue_token(request):
    defect = request.path_parameters["defect"] if request.is_regressed else None
    claims = {
        "sub": str(request.parse_json()["user_id"] + (defect == "subject")),
        "role": "admin" if defect == "role" else "guest",
        "exp": int(time.time()) + (900_000 if defect == "lifetime" else 900),
        **({} if IS_CONTROL else {"jti": uuid.uuid4().hex}),
    }
    message = (
        encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(json.dumps(claims).encode())
    )
    return {
        "access_token": message
        + "."
        + encode_part(hmac.digest(b"test secret", message.encode(), "sha256"))
    }


def test_case(cluster):
    for user_id in range(110, 510, 100):
        for defect in ("subject", "role", "lifetime"):
            cluster.send_request(defect, "POST", f"/login/{defect}", {"user_id": user_id})
    cluster.check_regression()


case.run_test(test_case)

"""M14: a candidate that no longer checks whether a token is revoked matches.

Trigger: production answers a revoked token and a forged one with the same 401. v2 has lost the
revocation check on one route, and the signature check on another.
Expected: every request matches on v1, and is a mismatch on v2.
Actual: the revoked tokens match on v2.
Cause: a refused token was always replayed with an invalid signature
(crates/replay/src/credentials/refusal.rs).
--control: only forged tokens are sent.
"""

import base64
import hmac
import json
import os

from cluster import IS_CONTROL, Response
from user_cluster import Case

SECRET = "production's secret"
case = Case(
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"'},
    production_environment={"JWT_SECRET": SECRET},
    policy="""
[shared]
keep = ["claim.key_version", "claim.serial"]
[inbound."GET /revoked"]
[inbound."GET /forged"]
""",
)


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


@case.add_route("GET /{defect}")
def get_account(request):
    defect = request.path_parameters["defect"] if request.is_regressed else None
    message, signature = request.headers["authorization"].split()[1].rsplit(".", 1)
    claims = json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))
    is_forged = signature != sign_message(message, os.environ["JWT_SECRET"])
    if (is_forged and defect != "forged") or (claims["key_version"] < 2 and defect != "revoked"):
        return Response({}, 401)
    return {}


def test_case(cluster):
    for serial in range(5):
        tokens = [("forged", 2, "another secret"), ("revoked", 1, SECRET)]
        for label, key_version, secret in tokens[: 1 if IS_CONTROL else 2]:
            claims = json.dumps({"key_version": key_version, "serial": serial}).encode()
            message = encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(claims)
            headers = {"authorization": f"Bearer {message}.{sign_message(message, secret)}"}
            assert cluster.send_request(label, "GET", f"/{label}", headers=headers).status == 401
    cluster.check_verdicts(set(cluster.labels))


case.run_test(test_case)

"""M14: without a control, a candidate that no longer checks whether a token is revoked matches.

Trigger: production answers a revoked token and a forged one with the same 401. v2 has lost the
revocation check.
Expected: the request with a revoked token is no match.
Actual: it matches.
Cause: only a control shows that a valid signature is refused too (crates/replay/src/exclusive/executor.rs).
--control: the run has a control.
"""

import base64
import hmac
import os

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

SECRET = "production's secret"
case = Case(
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"'},
    production_environment={"JWT_SECRET": SECRET},
    policy='[inbound."GET /account"]',
    has_control=IS_CONTROL,
)


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


@case.add_route("GET /account")
def get_account(request):
    message, signature = request.headers["authorization"].split()[1].rsplit(".", 1)
    is_valid = signature == sign_message(message, os.environ["JWT_SECRET"])
    return Response({}, 200 if is_valid and request.is_regressed else 401)


def test_case(cluster):
    message = encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(b'{"sub":"revoked"}')
    headers = {"authorization": f"Bearer {message}.{sign_message(message, SECRET)}"}
    assert cluster.send_request("revoked", "GET", "/account", headers=headers).status == 401
    exit_with_result(0, cluster.replay_traffic("v2")["revoked"]["match"])


case.run_test(test_case)

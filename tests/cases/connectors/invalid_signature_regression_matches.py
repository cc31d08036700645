"""WIRE-8: a regression in the handling of invalid signatures matches if the token is also expired.

Trigger:  users send expired tokens that a retired key signed. Production answers 401 at the
          signature check. v2 answers 500 there.
Expected: every request is a mismatch.
Actual:   every request matches, and the gate passes.
Cause:    `sign_request` (crates/replay/src/credentials/jwt/mod.rs) signs them validly. Both sides then
          answer 401 for the expiry, so the invalid signature is never tried.
--control: the tokens have not expired.
"""

import base64
import hmac
import json
import os
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case

METHOD = "GET"
case = Case(
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"'},
    production_environment={"JWT_SECRET": "current secret"},
    policy=f'[inbound."{METHOD} /account"]',
)


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


@case.add_route(f"{METHOD} /account")
def get_account(request):
    message, signature = request.headers["authorization"].split()[1].rsplit(".", 1)
    if signature != sign_message(message, os.environ["JWT_SECRET"]):
        return Response({}, 500 if request.is_regressed else 401)
    claims = json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))
    return Response({}, 401 if claims["exp"] < time.time() else 200)


def test_case(cluster):
    for index in range(12):
        claims = json.dumps(
            {"exp": int(time.time()) + (86400 if IS_CONTROL else -86400) - index}
        ).encode()
        message = encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(claims)
        headers = {"authorization": f"Bearer {message}.{sign_message(message, 'retired secret')}"}
        assert cluster.send_request("retired", METHOD, "/account", headers=headers).status == 401
    cluster.check_regression()


case.run_test(test_case)

"""FOLLOW-1: on a route that writes, a candidate that answers 500 to an invalid signature matches.

Trigger:  clients POST with tokens of a retired key. Their `key_version` claim is refused too.
          v2 answers 500 instead of 401 if the signature is invalid.
Expected: no request matches on v2, and `report --check` exits with 1.
--control: the claim is current, so only the signature is refused.
"""

import base64
import hmac
import json
import os

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={
        "replay.jwt.secret_variable": '"JWT_SECRET"',
        "replay.call_window": '"1s"',
        "replay.candidate": '"v2"',
    },
    production_environment={"JWT_SECRET": "production's secret"},
    policy='[shared]\nkeep = ["claim.key_version", "claim.serial"]\n[inbound."POST /orders"]\n',
)


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


@case.add_route("POST /orders")
def create_order(request):
    message, signature = request.headers["authorization"].removeprefix("Bearer ").rsplit(".", 1)
    if signature != sign_message(message, os.environ["JWT_SECRET"]):
        return Response({}, 500 if request.is_regressed else 401)
    claims = json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))
    return Response({}, 401 if claims["key_version"] < 2 else 200)


def test_case(cluster):
    for serial in range(10):
        claims = json.dumps({"key_version": 2 if IS_CONTROL else 1, "serial": serial}).encode()
        message = encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(claims)
        headers = {"authorization": f"Bearer {message}.{sign_message(message, 'retired secret')}"}
        assert cluster.send_request("order", "POST", "/orders", {}, headers).status == 401
    return cluster.check_regression()


case.run_test(test_case)

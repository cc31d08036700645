"""RESTORE-2: an accepted forgery hides the regression of a later request of the same session.

Trigger:  in one session, POST /maintenance has a forged token, and POST /quotes a revoked one. v2 has
          lost the revocation check, which follows the check for maintenance. There is no change log.
Expected: every quote is a mismatch on v2.
--control: POST /maintenance has no token.
"""

import base64
import hmac
import os

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

case = Case(
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"', "replay.candidate": '"v2"'},
    production_environment={"JWT_SECRET": "production's secret"},
    policy='[inbound."POST /maintenance"]\n[inbound."POST /quotes"]\n',
)
state = {"is_in_maintenance": False}


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


def has_valid_signature(request):
    token = request.headers.get("authorization", ".").removeprefix("Bearer ")
    message, signature = token.rsplit(".", 1)
    return signature == sign_message(message, os.environ["JWT_SECRET"])


def build_headers(secret):
    message = encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(b'{"sub":"admin"}')
    return {"authorization": f"Bearer {message}.{sign_message(message, secret)}"}


@case.add_route("POST /maintenance")
def start_maintenance(request):
    if not has_valid_signature(request):
        return Response({}, 401)
    state["is_in_maintenance"] = True
    return {}


@case.add_route("POST /quotes")
def create_quote(request):
    if not has_valid_signature(request):
        return Response({}, 401)
    if state["is_in_maintenance"]:
        return Response({}, 503)
    return Response({}, 200 if request.is_regressed else 401)


def test_case(cluster):
    forged_headers = {} if IS_CONTROL else build_headers("another secret")
    revoked_headers = build_headers("production's secret")
    assert (
        cluster.send_request("forged", "POST", "/maintenance", {}, forged_headers, "s").status
        == 401
    )
    for _ in range(10):
        assert (
            cluster.send_request("quote", "POST", "/quotes", {}, revoked_headers, "s").status == 401
        )
    exit_with_result({"mismatch": 10}, dict(cluster.replay_traffic("v2")["quote"]))


case.run_test(test_case)

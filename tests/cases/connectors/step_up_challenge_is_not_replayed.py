"""RESTORE-1: a GET that production refused after its signature check gets an invalid signature as
a session's history, so the session's next request is inconclusive.

Trigger:  GET /statements has a valid JWT, and answers 401 with a challenge for a second factor. The
          client then confirms that challenge.
Expected: every request matches on v1, and each confirmation is a mismatch on v2.
--control: the challenge has the status 403.
"""

import base64
import hmac
import json
import os

from cluster import IS_CONTROL, Response
from user_cluster import Case

PRODUCTION_SECRET = "production's secret"
case = Case(
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"'},
    production_environment={"JWT_SECRET": PRODUCTION_SECRET},
    policy="""
[shared]
keep = ["response.level"]
[inbound."GET /statements"]
[inbound."POST /confirmations"]
""",
)
challenged_sessions = set()


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


def read_claims(request):
    """Return the claims of the bearer token, or None if its signature is invalid."""
    message, signature = request.headers["authorization"].removeprefix("Bearer ").rsplit(".", 1)
    if signature != sign_message(message, os.environ["JWT_SECRET"]):
        return None
    return json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))


def build_headers(claims):
    parts = [{"alg": "HS256", "typ": "JWT"}, claims]
    message = ".".join(encode_part(json.dumps(part).encode()) for part in parts)
    return {"authorization": f"Bearer {message}.{sign_message(message, PRODUCTION_SECRET)}"}


@case.add_route("GET /statements")
def list_statements(request):
    if read_claims(request) is None:
        return Response({}, 401)
    challenged_sessions.add(request.headers["x-session"])
    return Response({"needs_second_factor": True}, 403 if IS_CONTROL else 401)


@case.add_route("POST /confirmations")
def confirm_challenge(request):
    if read_claims(request) is None:
        return Response({}, 401)
    if request.headers["x-session"] not in challenged_sessions:
        return Response({}, 404)
    return {"level": 9 if request.is_regressed else 2}


def test_case(cluster):
    for index in range(4):
        headers, session = build_headers({"sub": f"user{index}"}), f"session{index}"
        cluster.send_request("challenge", "GET", "/statements", None, headers, session)
        response = cluster.send_request(
            "confirmation", "POST", "/confirmations", {}, headers, session
        )
        assert response.status == 200
    cluster.check_verdicts(["confirmation"])


case.run_test(test_case)

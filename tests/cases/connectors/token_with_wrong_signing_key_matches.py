"""ROUTE-2: a candidate that signs its access tokens with the wrong key passes the gate.

Trigger: `POST /login` issues a JWT with a random `jti`. The candidate signs it with REFRESH_SECRET,
so it answers 401 to every token that it has issued. `session_key` is `{ jwt_claim = "sub" }` and
`replay.jwt.secret_variable` is set, as `setup` chooses them.
Expected: the logins are mismatches, and the gate fails.
Actual: 40 logins and 40 authenticated reads match, and `report --check` exits with 0.
Cause: the random claim makes the signature noise, and only its format is compared. The worker has
the secret but does not verify an issued token. The next request gets a token that the worker signed.
--control: the token has no `jti`.
"""

import base64
import hmac
import json
import os
import time
import uuid

from cluster import IS_CONTROL, Response
from user_cluster import Case, HarnessError, exit_with_result

POLICY = """
shared.keep = ["claim.sub"]
inbound."POST /login".keep = ["request.user_id"]
inbound."GET /account".keep = ["response.user_id"]
"""
USER_COUNT = 40
case = Case(
    POLICY,
    settings={
        "capture.session_key": '{ jwt_claim = "sub" }',
        "replay.jwt.secret_variable": '"JWT_SECRET"',
    },
    schema="CREATE TABLE users (id serial PRIMARY KEY);",
    environment={"JWT_SECRET": "unused", "REFRESH_SECRET": "unused"},
    production_environment={"JWT_SECRET": "access secret", "REFRESH_SECRET": "refresh secret"},
)


def encode_part(content):
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def sign_message(message, variable):
    return encode_part(hmac.digest(os.environ[variable].encode(), message.encode(), "sha256"))


@case.add_route("POST /login")
def create_token(request):
    claims = {"sub": str(request.parse_json()["user_id"]), "exp": int(time.time()) + 3600}
    if not IS_CONTROL:
        claims["jti"] = str(uuid.uuid4())
    parts = [{"alg": "HS256", "typ": "JWT"}, claims]
    message = ".".join(encode_part(json.dumps(part).encode()) for part in parts)
    variable = "REFRESH_SECRET" if request.is_regressed else "JWT_SECRET"
    return {"access_token": f"{message}.{sign_message(message, variable)}"}


@case.add_route("GET /account")
def get_account(request):
    message, _, signature = request.headers["authorization"].split()[1].rpartition(".")
    if signature != sign_message(message, "JWT_SECRET"):
        return Response({"error": "invalid signature"}, 401)
    claims = json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))
    return {"user_id": int(claims["sub"])}


def test_case(cluster):
    for user_id in range(1, USER_COUNT + 1):
        login = cluster.send_request(
            "login", "POST", "/login", {"user_id": user_id}, session=user_id
        )
        headers = {"authorization": "Bearer " + login.parse_json()["access_token"]}
        cluster.send_request("account", "GET", "/account", headers=headers, session=user_id)
    cluster.replay_traffic("v1")
    if cluster.run_gate() != 0:
        raise HarnessError("the unchanged version fails the gate")
    cluster.replay_traffic("v2")
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case)

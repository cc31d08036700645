"""Users who logged in before the capture began send a signed session cookie."""

import base64
import hmac
import json
import os

from cluster import Case, Response

case = Case(
    production_environment={"COOKIE_SECRET": "cookie-secret"},
    policy="""
[shared]
keep = ["cookie.session.user_id"]
[signature.session]
cookie = "session"
secret_variable = "COOKIE_SECRET"
algorithm = "sha1"
encoding = "base64url"
payload_encoding = "base64url"
[inbound."GET /account"]
keep = ["response.user_id", "response.balance"]
""",
)


def encode_base64(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def sign_payload(payload):
    secret = os.environ.get("COOKIE_SECRET", "cookie-secret").encode()
    return f"{payload}.{encode_base64(hmac.digest(secret, payload.encode(), 'sha1'))}"


@case.add_route("GET /account")
def get_account(request):
    payload = request.cookies["session"].split(".")[0]
    if request.cookies["session"] != sign_payload(payload):
        return Response({"error": "the session cookie is invalid"}, 401)
    return {
        "user_id": json.loads(base64.urlsafe_b64decode(payload + "=="))["user_id"],
        "balance": 500 + request.is_regressed,
    }


def test_case(cluster):
    for user_id in range(50, 55):
        payload = encode_base64(
            json.dumps({"user_id": user_id, "email": "morag.quillfeather@mail.test"}).encode()
        )
        cluster.send_request(
            "account", "GET", "/account", headers={"cookie": f"session={sign_payload(payload)}"}
        )
    cluster.check_verdicts(["account"])


case.run_test(test_case)

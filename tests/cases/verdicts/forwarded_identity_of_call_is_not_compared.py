"""ROUTE-9: a call's `X-Forwarded-User`, and the `kid` of its JSON Web Token, are not compared.

Trigger: the service names the customer to an internal API in `X-Forwarded-User`, and the candidate
sends another customer's ID. On a second route, the candidate's token names another key in `kid`.
Expected: `mismatch`.
Actual: every request matches, and the gate passes.
Cause: `is_incidental` (crates/diff/src/channel/message.rs) skips every `x-forwarded-*` header, and
`hash_credential` (crates/diff/src/channel/credential.rs) hashes a token's claims but not its header.
--control: the header is `X-User`, and the key's name is a claim.
"""

import base64
import json

from cluster import IS_CONTROL
from user_cluster import Case

POLICY = """
shared.keep = ["header.x-forwarded-user", "header.x-user", "body.user_id", "body.status"]
[inbound."POST /checkout"]
[inbound."POST /refund"]
[outbound."POST 127.0.0.1/wallet"]
"""
USER_HEADER = "x-user" if IS_CONTROL else "x-forwarded-user"
case = Case(POLICY, schema="CREATE TABLE orders (id serial PRIMARY KEY);")


@case.add_provider_route("POST /wallet")
def update_wallet(request):
    return {"status": "succeeded"}


@case.add_route("POST /checkout")
def create_order(request):
    headers = {USER_HEADER: str(request.parse_json()["user_id"] + request.is_regressed)}
    return request.call_provider("POST", "/wallet", {}, headers).parse_json()


@case.add_route("POST /refund")
def create_refund(request):
    header, claims = {"alg": "RS256"}, {"iss": "shop"}
    (claims if IS_CONTROL else header)["kid"] = "key-2" if request.is_regressed else "key-1"
    parts = [json.dumps(header).encode(), json.dumps(claims).encode(), b"invented signature"]
    token = ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in parts)
    headers = {"authorization": f"Bearer {token}"}
    return request.call_provider("POST", "/wallet", {}, headers).parse_json()


def test_case(cluster):
    for user_id in range(100, 112):
        for label in ("checkout", "refund"):
            cluster.send_request(label, "POST", f"/{label}", {"user_id": user_id})
    cluster.check_regression()


case.run_test(test_case)

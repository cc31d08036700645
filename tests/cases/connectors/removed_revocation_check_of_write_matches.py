"""M14: on a route that writes, a candidate that no longer checks for revocation matches.

Trigger: production answers a revoked token and a forged one with the same 401. v2 has lost the
revocation check on one route, and the signature check on another. Valid requests of the same session
count its writes, in the database and in memory.
Expected: every request matches on v1, and each rejected one is a mismatch on v2.
Actual: the revoked tokens match on v2.
Cause: a valid signature was tried only for a safe method, since an accepted request would write
(crates/replay/src/request.rs).
--control: only forged tokens are sent.
"""

import base64
import hmac
import json
import os
import uuid

from cluster import IS_CONTROL, Response
from user_cluster import Case

SECRET = "production's secret"
case = Case(
    schema="CREATE TABLE updates (id serial PRIMARY KEY);",
    settings={"replay.jwt.secret_variable": '"JWT_SECRET"'},
    production_environment={"JWT_SECRET": SECRET},
    policy="""
[shared]
keep = ["claim.key_version", "claim.serial", "response.row_count", "response.memory_count"]
[inbound."POST /revoked"]
[inbound."POST /forged"]
[inbound."POST /valid"]
[table.updates]
keep = ["id"]
""",
)
updates = []


def encode_part(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_message(message, secret):
    return encode_part(hmac.digest(secret.encode(), message.encode(), "sha256"))


@case.add_route("POST /{defect}")
def update_account(request):
    defect = request.path_parameters["defect"] if request.is_regressed else None
    message, signature = request.headers["authorization"].split()[1].rsplit(".", 1)
    claims = json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))
    is_forged = signature != sign_message(message, os.environ["JWT_SECRET"])
    if (is_forged and defect != "forged") or (claims["key_version"] < 2 and defect != "revoked"):
        return Response({}, 401)
    request.execute_sql("INSERT INTO updates DEFAULT VALUES")
    updates.append(str(uuid.uuid4()))
    row_count = len(request.execute_sql("SELECT 1 FROM updates"))
    # The random ID makes the worker execute the request again.
    return {"id": updates[-1], "row_count": row_count, "memory_count": len(updates)}


def test_case(cluster):
    for serial in range(2):
        tokens = [("valid", 2, SECRET), ("forged", 2, "another secret"), ("revoked", 1, SECRET)]
        for label, key_version, secret in tokens[: 2 if IS_CONTROL else 3]:
            claims = json.dumps({"key_version": key_version, "serial": serial}).encode()
            message = encode_part(b'{"alg":"HS256","typ":"JWT"}') + "." + encode_part(claims)
            headers = {"authorization": f"Bearer {message}.{sign_message(message, secret)}"}
            response = cluster.send_request(label, "POST", f"/{label}", None, headers, "customer")
            assert response.status == (200 if label == "valid" else 401)
    cluster.check_verdicts(set(cluster.labels) - {"valid"})


case.run_test(test_case)

"""M15, ROUTE-2: a candidate that signs with the wrong key matches if the signed text is random.

Trigger:  `upload` signs a call with AWS Signature Version 4, over a random header as the SDKs do, and
          v2 has a trailing newline in the secret. `refresh` issues a token with a random claim, and v2
          signs it with another variable of its environment.
Expected: both requests are mismatches.
Actual:   both match.
Cause:    no signature of a call was verified, and only `replay.jwt.secret_variable` verified tokens.
"""

import base64
import hashlib
import hmac
import json
import os
import uuid

from cluster import Request, Response
from user_cluster import Case, UserCluster

SCOPE, TIME = "20270107/eu-west-2/sqs/aws4_request", "20270107T120000Z"
case = Case(
    """inbound = { "POST /upload" = {}, "POST /refresh" = {} }
outbound."POST 127.0.0.1/queue".keep = ["header.x-amz-date"]
""",
    environment={name: f"{name} value" for name in ("AWS_KEY", "ACCESS_KEY", "REFRESH_KEY")},
)
case.add_provider_route("POST /queue")(lambda _request: {})


def hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


@case.add_route("POST /upload")
def upload_receipt(request: Request) -> Response:
    host = f"127.0.0.1:{os.environ['RECORDER_PORT']}"
    headers = {"amz-sdk-invocation-id": str(uuid.uuid4()), "host": host, "x-amz-date": TIME}
    names, lines = ";".join(headers), "".join(f"{name}:{it}\n" for name, it in headers.items())
    canonical_request = "\n".join(["POST", "/queue", "", lines, names, hash_text("{}")])
    key = f"AWS4{os.environ['AWS_KEY']}".encode() + b"\n" * request.is_regressed
    message = "\n".join(["AWS4-HMAC-SHA256", TIME, SCOPE, hash_text(canonical_request)])
    for part in [*SCOPE.split("/"), message]:
        key = hmac.digest(key, part.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential=key/{SCOPE}, SignedHeaders={names}, Signature={key.hex()}"
    )
    return Response({}, request.call_provider("POST", "/queue", {}, headers).status)


def encode_part(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


@case.add_route("POST /refresh")
def issue_token(request: Request) -> Response:
    parts = [{"alg": "HS256", "typ": "JWT"}, {"jti": str(uuid.uuid4())}]
    message = ".".join(encode_part(json.dumps(part).encode()) for part in parts)
    key = os.environ["ACCESS_KEY" if request.is_regressed else "REFRESH_KEY"]
    signature = encode_part(hmac.digest(key.encode(), message.encode(), "sha256"))
    return Response({"token": f"{message}.{signature}"})


def test_case(cluster: UserCluster) -> None:
    for label in ("upload", "refresh"):
        assert cluster.send_request(label, "POST", f"/{label}", {}).status == 200
    cluster.check_verdicts(["upload", "refresh"])


case.run_test(test_case)

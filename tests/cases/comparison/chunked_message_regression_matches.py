"""CALLER-3: a regression that depends on chunked framing passes the gate.

Trigger, one for each route:
- `upload`: clients send chunked bodies, and v2 starts to require `Content-Length` for a size limit.
- `download`: the provider's answer is chunked, and v2 reads its `Content-Length` for a size limit.
- `store`: v2 streams its call from a generator, and the provider requires a length, as S3 does (411).
With --control, no message is chunked, so v2 is correct.
Expected: every request is a mismatch, since the real v2 answers each with an error.
Actual: every request matches, and the gate passes.
Cause: the worker and the interceptor (`convert_response` in interceptor/src/server/response.rs) give
every body a `Content-Length`, and `is_incidental` (diff/src/channel/message.rs) skips a call's framing.
"""

import json

from candidate_oracle import check_candidate
from cluster import IS_CONTROL, Response
from user_cluster import Case

JSON_HEADERS = {"content-type": "application/json"}
MAX_BODY_BYTES = 1 << 20
case = Case(
    '[shared]\nkeep = ["body.count"]\n[inbound."POST /upload"]\n[inbound."POST /download"]\n'
    '[inbound."POST /store"]\n[outbound."GET 127.0.0.1/object"]\n[outbound."PUT 127.0.0.1/object"]',
    settings={"replay.candidate": '"v2"'},
)


def encode_body(count):
    body = json.dumps({"count": count}).encode()
    return body if IS_CONTROL else iter([body])


@case.add_provider_route("GET /object")
def get_object(request):
    return Response(encode_body(5), headers=JSON_HEADERS)


@case.add_provider_route("PUT /object")
def put_object(request):
    return Response({}, 200 if "content-length" in request.headers else 411)


@case.add_route("POST /upload")
def upload_document(request):
    if request.is_regressed and int(request.headers["content-length"]) > MAX_BODY_BYTES:
        return Response({}, 413)
    return request.parse_json()


@case.add_route("POST /download")
def download_document(request):
    response = request.call_provider("GET", "/object")
    if request.is_regressed and int(response.headers["content-length"]) > MAX_BODY_BYTES:
        return Response({}, 502)
    return response.parse_json()


@case.add_route("POST /store")
def store_document(request):
    body = encode_body(5) if request.is_regressed else json.dumps({"count": 5})
    status = request.call_provider("PUT", "/object", body, JSON_HEADERS).status
    return Response({}, 200 if status == 200 else 502)


BUILDERS = {
    "upload": lambda index: (encode_body(index), JSON_HEADERS),
    "download": lambda index: ({}, None),
    "store": lambda index: ({}, None),
}
case.run_test(lambda cluster: check_candidate(cluster, BUILDERS))

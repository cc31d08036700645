"""USER-4: a response or a call that declares `Content-Encoding: gzip` for an uncompressed body
is a match.

Trigger: the candidate decompresses a body and forwards the old `Content-Encoding` header. No
browser or provider can decode it.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: a body whose decoding fails is compared as it is
(crates/replay/src/content_coding.rs:9-20), and `content-encoding` is in `is_incidental`
(crates/diff/src/channel/message.rs:33), so that the failure leaves no trace.
--control: the candidate's bodies are compressed, and it changes a value instead.
"""

import gzip
import json

from cluster import IS_CONTROL, Response
from user_cluster import Case

HEADERS = {"content-type": "application/json", "content-encoding": "gzip"}
case = Case(
    policy="""
[inbound."GET /totals"]
keep = ["response.total"]
[inbound."POST /exports"]
keep = ["response.status"]
[outbound."POST /batches"]
keep = ["request.total"]
"""
)


def encode_body(is_regressed):
    body = json.dumps({"total": 5 + (is_regressed and IS_CONTROL)}).encode()
    return body if is_regressed and not IS_CONTROL else gzip.compress(body)


@case.add_provider_route("POST /batches")
def store_batch(request):
    return json.loads(gzip.decompress(request.body)) and {}


@case.add_route("GET /totals")
def get_totals(request):
    return Response(encode_body(request.is_regressed), headers=HEADERS)


@case.add_route("POST /exports")
def create_export(request):
    return {
        "status": request.call_provider(
            "POST", "/batches", encode_body(request.is_regressed), HEADERS
        ).status
    }


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("response", "GET", "/totals", headers={"accept-encoding": "gzip"})
        cluster.send_request("call", "POST", "/exports", {})
    cluster.check_regression()


case.run_test(test_case)

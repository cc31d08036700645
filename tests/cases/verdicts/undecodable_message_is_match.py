"""VERDICT-12: a response or a call that its recipient cannot decode is a match.

Trigger: the candidate's header contradicts its body.
  menu    It forwards `Content-Encoding: gzip` with a body that it has already decompressed.
  report  It sends the same header in a call, and no longer compresses the body.
  upload  It sets `Content-Type: multipart/form-data` by hand, without the boundary.
Expected: mismatch. A browser rejects the first, and a provider the other two.
Actual: every request is a match, and `report --check` exits with 0.
Causes: crates/replay/src/content_coding.rs:9-20 leaves an undecodable body as it is, "so that
it differs from production's". But it equals production's decoded body, and `content-encoding`
is skipped (diff/src/channel/message.rs:33). message.rs:106 removes `boundary=` from the media
type, and body/mod.rs:119-129 takes the boundary from the body.

--control also changes the amount, to show that these messages are compared.
"""

import gzip
import json
import uuid

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[shared]
keep = ["body.amount"]
[inbound."GET /menu"]
[inbound."POST /report"]
[inbound."POST /upload"]
[outbound."POST /reports"]
[outbound."POST /files"]
""",
)
case.add_provider_route("POST /reports")(lambda request: {"ok": True})
case.add_provider_route("POST /files")(lambda request: {"ok": True})
GZIP_HEADERS = {"content-type": "application/json", "content-encoding": "gzip"}


def get_amount(request):
    return 1250 + (request.is_regressed and IS_CONTROL)


def encode_body(request):
    body = json.dumps({"amount": get_amount(request)}).encode()
    return body if request.is_regressed else gzip.compress(body)


@case.add_route("GET /menu")
def get_menu(request):
    return Response(encode_body(request), 200, GZIP_HEADERS)


@case.add_route("POST /report")
def send_report(request):
    request.call_provider("POST", "/reports", encode_body(request), GZIP_HEADERS)
    return {}


@case.add_route("POST /upload")
def upload_file(request):
    boundary = uuid.uuid4().hex
    body = f'--{boundary}\r\nContent-Disposition: form-data; name="amount"\r\n\r\n{get_amount(request)}\r\n--{boundary}--\r\n'
    parameters = "" if request.is_regressed else f"; boundary={boundary}"
    request.call_provider(
        "POST", "/files", body.encode(), {"content-type": "multipart/form-data" + parameters}
    )
    return {}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("menu", "GET", "/menu", headers={"accept-encoding": "gzip"})
        cluster.send_request("report", "POST", "/report", {})
        cluster.send_request("upload", "POST", "/upload", {})
    return cluster.check_regression()


case.run_test(test_case)

"""USER-5: three header values that carry a response's meaning are never compared, and no rule
can turn that on.

Trigger: the candidate (1) answers `HEAD` with `Content-Length: 0` instead of the file's size,
(2) announces `X-RateLimit-Limit: 1` instead of 100, or (3) drops `charset=utf-8` from a
`text/html` page with non-ASCII text, which a browser then reads as windows-1252.
docs/comparison.md exempts only headers of "the transport, tracing or a client library".
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `is_incidental` (crates/diff/src/channel/message.rs:20,34) has no exception for `HEAD` or
for the constant limit, and `normalize_content_type` (message.rs:106) takes UTF-8 as the default
of every media type.
--control: the candidate changes `Content-Language` instead.
"""

from cluster import IS_CONTROL, Response
from user_cluster import Case

case = Case(
    policy="""
[shared]
keep = ["header.x-ratelimit-limit"]
[inbound."HEAD /file"]
[inbound."GET /quota"]
[inbound."GET /page"]
"""
)


def build_headers(request, name, value, regressed_value):
    if IS_CONTROL:
        return {name: value, "content-language": "fr" if request.is_regressed else "en"}
    return {name: regressed_value if request.is_regressed else value}


@case.add_route("HEAD /file")
def get_file_size(request):
    request.handler.send_response(200)
    for name, value in build_headers(request, "content-length", "4096", "0").items():
        request.handler.send_header(name, value)
    request.handler.end_headers()


@case.add_route("GET /quota")
def get_quota(request):
    return Response({}, headers=build_headers(request, "x-ratelimit-limit", "100", "1"))


@case.add_route("GET /page")
def get_page(request):
    return Response(
        "<p>Crème brûlée</p>".encode(),
        headers=build_headers(request, "content-type", "text/html; charset=utf-8", "text/html"),
    )


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("head_length", "HEAD", "/file")
        cluster.send_request("rate_limit", "GET", "/quota")
        cluster.send_request("charset", "GET", "/page")
    cluster.check_regression()


case.run_test(test_case)

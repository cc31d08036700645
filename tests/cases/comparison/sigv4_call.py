"""The service uploads to object storage with Signature Version 4, whose date has the ISO 8601
basic format."""

import time

from cluster import Case

case = Case(
    policy="""
[inbound."POST /receipts"]
[outbound."PUT /bucket/receipt"]
keep = ["request.total", "header.x-amz-date"]
"""
)
case.add_provider_route("PUT /bucket/receipt")(lambda request: {})


@case.add_route("POST /receipts")
def store_receipt(request):
    headers = {"x-amz-date": time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())}
    request.call_provider("PUT", "/bucket/receipt", {"total": 500 + request.is_regressed}, headers)
    return {}


def test_case(cluster):
    for _ in range(5):
        cluster.send_request("upload", "POST", "/receipts", {})
    cluster.check_verdicts(["upload"])


case.run_test(test_case)

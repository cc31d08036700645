"""The response has a presigned URL. The regression shortens its lifetime from 3600 s to 60
s."""

import hashlib
import time

from cluster import Case

case = Case(
    policy="""
[inbound."GET /download"]
keep = ["response.url"]
"""
)


@case.add_route("GET /download")
def get_download_url(request):
    query = f"X-Amz-Date={time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}&X-Amz-Expires={60 if request.is_regressed else 3600}"
    return {
        "url": f"https://storage.test/bucket/receipt?{query}&X-Amz-Signature={hashlib.sha256(query.encode()).hexdigest()}"
    }


def test_case(cluster):
    for _ in range(5):
        cluster.send_request("download", "GET", "/download")
    cluster.check_verdicts(["download"])


case.run_test(test_case)

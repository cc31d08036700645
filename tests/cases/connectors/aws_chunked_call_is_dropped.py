"""RELAY-10: an S3 upload of a current AWS SDK is dropped as `undecodable`, so its route has no verdict.

Trigger: the call has the bytes that boto3's `put_object` sends by default over HTTPS: JSON with
`Content-Encoding: aws-chunked` and a checksum trailer.
--control: the same JSON without that coding.
"""

import base64
import zlib

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."POST /orders".keep = ["request.total"]\n'
    'outbound."PUT 127.0.0.1/receipts/latest".keep = ["request.total"]'
)
case.add_provider_route("PUT /receipts/latest")(lambda _request: {})


@case.add_route("POST /orders")
def create_order(request):
    body, headers = request.body, {"content-type": "application/json"}
    if not IS_CONTROL:
        headers |= {
            "content-encoding": "aws-chunked",
            "x-amz-trailer": "x-amz-checksum-crc32",
            "x-amz-decoded-content-length": str(len(body)),
            "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        }
        checksum = base64.b64encode(zlib.crc32(body).to_bytes(4, "big"))
        body = b"%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (len(body), body, checksum)
    return {
        "is_saved": request.call_provider("PUT", "/receipts/latest", body, headers).status == 200
    }


def test_case(cluster):
    for total in range(100, 112):
        cluster.send_request("order", "POST", "/orders", {"total": total})
    outcomes = dict(cluster.replay_traffic("v1")["order"])
    dropped_calls = cluster.get_ledger()["cluster"]["calls"]["dropped"]
    exit_with_result([{"match": 12}, {}], [outcomes, dropped_calls])


case.run_test(test_case)

"""RELAY-9: a call that only the candidate compresses matches.

Trigger: v2 sends its call with `Content-Encoding: gzip`. A provider that does not decode requests would
refuse each of them.
--control: v2 omits `Content-Encoding`.
"""

import gzip

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(
    'inbound."POST /orders".keep = ["request.total"]\n'
    'outbound."POST 127.0.0.1/receipts".keep = ["request.total"]'
)
case.add_provider_route("POST /receipts")(lambda _request: {})


@case.add_route("POST /orders")
def create_order(request):
    body, headers = request.body, {"content-type": "application/json"}
    if request.is_regressed:
        body = gzip.compress(body, mtime=0)
        headers |= {} if IS_CONTROL else {"content-encoding": "gzip"}
    return {"is_saved": request.call_provider("POST", "/receipts", body, headers).status == 200}


def test_case(cluster):
    for total in range(100, 112):
        cluster.send_request("order", "POST", "/orders", {"total": total})
    cluster.check_regression()


case.run_test(test_case)

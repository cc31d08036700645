"""MUTANT-14: a change of the HTTP client fails the gate for a header that only describes the library.

Trigger: v2 replaces requests with urllib3. The call then lacks `Accept: */*`, which by RFC 9110, section 12.5.1, means the
same as no such header. With --control, v2 sets that header itself.
Expected: every request matches on v2, and the gate passes.
Actual: every request is a mismatch in `headers.accept`.
Cause: `is_incidental` (diff/src/channel/message.rs) skips `accept-encoding` and `user-agent`, and `build_headers` has no default for `accept`.
"""

import os

from cluster import IS_CONTROL
from store_fixture import count_outcomes, create_case, run_case
from user_cluster import exit_with_result

# isort: split
import requests
import urllib3

case = create_case(
    'inbound."POST /orders" = {}\noutbound."POST /charges" = {}',
    settings={"replay.candidate": '"v2"'},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /orders")
def create_order(request):
    url = f"http://127.0.0.1:{os.environ['RECORDER_PORT']}/charges"
    headers = {"baggage": request.headers["baggage"]}
    if not request.is_regressed:
        return requests.post(url, json={}, headers=headers).json()
    headers |= {"accept": "*/*"} if IS_CONTROL else {}
    return urllib3.request("POST", url, json={}, headers=headers).json()


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("order", "POST", "/orders")
    exit_with_result({"match": 12}, count_outcomes(cluster.replay_traffic("v2")))


run_case(case, test_case)

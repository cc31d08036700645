"""MUTANT-4: a retry that ignores `Retry-After` must not match.

Trigger: v2 takes the seconds of `Retry-After` for milliseconds, so all of its attempts fall into the provider's pause.
With --control, v2 does not retry.
Expected: every request is a mismatch on v2, and the gate fails.
"""

import time

from cluster import IS_CONTROL, Response
from regression_fixture import check_rejected_regression
from user_cluster import Case

case = Case(
    'shared.keep = ["body.id", "header.retry-after"]\n'
    'inbound."POST /messages" = {}\noutbound."POST /send" = {}'
)
pause_ends = {}


@case.add_provider_route("POST /send")
def limit_rate(request):
    if time.monotonic() < pause_ends.setdefault(request.body, time.monotonic() + 0.9):
        return Response({}, 429, {"retry-after": "1"})
    del pause_ends[request.body]
    return {}


@case.add_route("POST /messages")
def send_message(request):
    for _ in range(1 if request.is_regressed and IS_CONTROL else 3):
        response = request.call_provider("POST", "/send", request.parse_json())
        if response.status == 200:
            return {}
        time.sleep(int(response.headers["retry-after"]) / (1000 if request.is_regressed else 1))
    return Response({}, 502)


def test_case(cluster):
    requests = [("messages", "/messages", {"id": 7100 + index}) for index in range(10)]
    check_rejected_regression(cluster, requests)


case.run_test(test_case)

"""MUTANT-4: dependent calls in the wrong order match.

Trigger: on `/payments`, v2 captures a payment before it authorizes it. On `/messages`, v2 takes the seconds
of `Retry-After` for milliseconds, so all of its attempts fall into the provider's pause. The provider
rejects every such request. With --control, v2 omits the authorization, and does not retry.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: the requests of `/payments` match.
Cause: `compare_calls` (diff/src/channel/calls.rs) has no order, also where production and the
control began a write only after another had been answered.
"""

import itertools
import time

from cluster import IS_CONTROL, Response
from regression_fixture import check_rejected_regression
from user_cluster import Case

case = Case(
    'shared.keep = ["body.id", "header.retry-after"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in ("payments", "messages"))
    + "".join(f'outbound."POST /{it}" = {{}}\n' for it in ("authorize", "capture", "send"))
)
authorized_bodies, pause_ends = set(), {}


@case.add_provider_route("POST /authorize")
def authorize_payment(request):
    authorized_bodies.add(request.body)
    return {}


@case.add_provider_route("POST /capture")
def capture_payment(request):
    status = 200 if request.body in authorized_bodies else 409
    authorized_bodies.discard(request.body)
    return Response({}, status)


@case.add_provider_route("POST /send")
def limit_rate(request):
    if time.monotonic() < pause_ends.setdefault(request.body, time.monotonic() + 0.9):
        return Response({}, 429, {"retry-after": "1"})
    del pause_ends[request.body]
    return {}


@case.add_route("POST /payments")
def take_payment(request):
    wrong_targets = ["/capture"] if IS_CONTROL else ["/capture", "/authorize"]
    for target in wrong_targets if request.is_regressed else ["/authorize", "/capture"]:
        response = request.call_provider("POST", target, request.parse_json())
        if response.status != 200:
            return Response({}, 502)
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
    combinations = itertools.product(("payments", "messages"), range(10))
    check_rejected_regression(
        cluster, [(it, f"/{it}", {"id": 7100 + index}) for it, index in combinations]
    )


case.run_test(test_case)

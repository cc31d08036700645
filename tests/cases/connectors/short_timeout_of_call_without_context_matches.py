"""WIRE-3: a timeout below the provider's latency matches if the call has no `baggage`.

Trigger:  the provider takes 1 s for each charge. v2 has a timeout of 0.3 s instead of 30 s.
Expected: every request is a mismatch.
Actual:   every request matches.
--control: the call has `baggage`.
"""

import contextlib
import http.client
import os
import time

import cluster
from user_cluster import Case

case = Case(policy='[inbound."POST /orders"]\n[outbound."POST 127.0.0.1/charges"]\n')


@case.add_route("POST /orders")
def create_order(request):
    timeout_seconds = 0.3 if request.is_regressed else 30
    port = int(os.environ["RECORDER_PORT"])
    headers = {"baggage": request.headers["baggage"]} if cluster.IS_CONTROL else {}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("POST", "/charges", None, headers)
        connection.getresponse().read()
        return {}
    return cluster.Response({}, 504)


@case.add_provider_route("POST /charges")
def create_charge(request):
    time.sleep(1)
    return {}


def test_case(running_cluster):
    for _ in range(3):
        assert running_cluster.send_request("order", "POST", "/orders", {}).status == 200
    running_cluster.check_regression()


case.run_test(test_case)

"""WIRE-3: a candidate whose call timeout is below the provider's recorded latency matches.

Trigger:  the provider takes 1 s for each charge. v2 has a timeout of 0.3 s instead of 30 s.
Expected: every request is a mismatch, because v2 answers 504 against the real provider.
Actual:   every request matches, and the gate passes.
Cause:    `convert_reply` (crates/interceptor/src/server/calls.rs) sent a recorded response at
          once, in every round. It used `latency` only for a recorded timeout.
--control: v2 answers 504 whatever the latency.
"""

import contextlib
import http.client
import os
import sys
import time

import cluster
from user_cluster import Case

case = Case(policy='[inbound."POST /orders"]\n[outbound."POST 127.0.0.1/charges"]\n')


@case.add_route("POST /orders")
def create_order(request):
    timeout_seconds = 0.3 if request.is_regressed else 30
    port = int(os.environ["RECORDER_PORT"])
    headers = {"baggage": request.headers.get("baggage", ""), "content-type": "application/json"}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("POST", "/charges", b"{}", headers)
        connection.getresponse().read()
        if not (cluster.IS_CONTROL and request.is_regressed):
            return {}
    return cluster.Response({}, 504)


@case.add_provider_route("POST /charges")
def create_charge(request):
    time.sleep(1)
    return {}


def test_case(running_cluster):
    port = cluster.allocate_ports(["v2"])["v2"]
    environment = {"SERVICE_VERSION": "v2", "RECORDER_PORT": str(running_cluster.ports["provider"])}
    command = [sys.executable, "-B", os.path.abspath(sys.argv[0]), "--serve", str(port)]
    running_cluster.start_process(command, env=os.environ | environment)
    cluster.wait_until(lambda: cluster.is_listening(port), "v2 outside the sandbox")
    assert cluster.send_request(port, "POST", "/orders", {}).status == 504
    for _ in range(3):
        assert running_cluster.send_request("order", "POST", "/orders", {}).status == 200
    running_cluster.check_regression()


case.run_test(test_case)

"""RELAY-6: a candidate that has lost a call's timeout matches.

Trigger: the provider stalls for 20 s. Production closes the call after 0.3 s and answers with a
fallback. v2 has no timeout, so its users would wait for 20 s and get the provider's answer. The
interceptor resets the call 1 s after the recorded timeout, and v2 handles that as any OSError.
--control: only TimeoutError selects the fallback.
"""

import contextlib
import http.client
import os
import time

from cluster import IS_CONTROL
from user_cluster import Case

case = Case('inbound."POST /quote".keep = ["response.status"]\noutbound."GET 127.0.0.1/rate" = {}')


@case.add_provider_route("GET /rate")
def get_rate(_request):
    time.sleep(20)
    return {}


@case.add_route("POST /quote")
def create_quote(request):
    port, timeout_seconds = int(os.environ["RECORDER_PORT"]), None if request.is_regressed else 0.3
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    handled_error = TimeoutError if IS_CONTROL else OSError
    with contextlib.closing(connection):
        connection.request("GET", "/rate", headers={"baggage": request.headers["baggage"]})
        try:
            connection.getresponse()
        except handled_error:
            return {"status": "estimated"}
    return {"status": "exact"}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("quote", "POST", "/quote", {})
    cluster.check_regression()


case.run_test(test_case)

"""TIMER-6: a removed timeout matches if the provider stalls after its response head.

Trigger: production closes the call 0.3 s after the head, and answers with a fallback. v2 has no timeout.
--control: the provider stalls before its head.
"""

import contextlib
import http.client
import os
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case

case = Case('inbound."POST /quote".keep = ["response.status"]\noutbound."GET 127.0.0.1/rate" = {}')


@case.add_provider_route("GET /rate")
def get_rate(_request):
    def generate_body():
        time.sleep(20)
        yield b"{}"

    time.sleep(20 if IS_CONTROL else 0)
    return Response(generate_body(), headers={"content-type": "application/json"})


@case.add_route("POST /quote")
def create_quote(request):
    port, timeout_seconds = int(os.environ["RECORDER_PORT"]), None if request.is_regressed else 0.3
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    with contextlib.closing(connection):
        connection.request("GET", "/rate", headers={"baggage": request.headers["baggage"]})
        try:
            connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            return {"status": "estimated"}
    return {"status": "exact"}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("quote", "POST", "/quote", {})
    cluster.check_regression()


case.run_test(test_case)

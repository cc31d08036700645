"""TIMER-6: a correct candidate that keeps a timed-out call's connection open matches.

Trigger: production closes the call 0.3 s after the head. v2 responds then too, but does not close it.
--control: v2 closes it.
"""

import contextlib
import http.client
import os
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."POST /quote" = {}\noutbound."GET 127.0.0.1/rate" = {}',
    settings={"replay.call_window": '"3s"'},
)
open_calls = []


@case.add_provider_route("GET /rate")
def get_rate(_request):
    def generate_body():
        time.sleep(20)
        yield b"{}"

    return Response(generate_body(), headers={"content-type": "application/json"})


@case.add_route("POST /quote")
def create_quote(request):
    connection = http.client.HTTPConnection(
        "127.0.0.1", int(os.environ["RECORDER_PORT"]), timeout=0.3
    )
    connection.request("GET", "/rate", headers={"baggage": request.headers["baggage"]})
    with contextlib.suppress(OSError, http.client.HTTPException):
        response = connection.getresponse()
        if request.is_regressed:
            open_calls.append((connection, response))
        response.read()
    if not request.is_regressed:
        connection.close()
    return {}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("quote", "POST", "/quote", {})
    outcomes = cluster.replay_traffic("v1" if IS_CONTROL else "v2")["quote"]
    exit_with_result({"match": 12, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case)

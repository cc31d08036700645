"""RELAY-8: a correct read timeout is a mismatch if the provider streams its response.

Trigger: the provider sends its head at once, and an event every 0.2 s for 4 s. v2 lowers the socket's
read timeout from 30 s to 2 s, which production's provider never reaches.
--control: the provider sends all events at once.
"""

import contextlib
import http.client
import os
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."POST /summary".keep = ["response.event_count"]\n'
    'outbound."POST 127.0.0.1/events" = {}',
    production_environment={"SERVICE_VERSION": "v2"},
)


@case.add_provider_route("POST /events")
def stream_events(_request):
    def generate_events():
        for _ in range(20):
            yield b'data: {"text": "word"}\n\n'
            time.sleep(0 if IS_CONTROL else 0.2)

    return Response(generate_events(), headers={"content-type": "text/event-stream"})


@case.add_route("POST /summary")
def create_summary(request):
    port, timeout_seconds = int(os.environ["RECORDER_PORT"]), 2 if request.is_regressed else 30
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    with contextlib.closing(connection):
        connection.request("POST", "/events", headers={"baggage": request.headers["baggage"]})
        return {"event_count": connection.getresponse().read().count(b"data:")}


def test_case(cluster):
    for _ in range(2):
        assert cluster.send_request("summary", "POST", "/summary", {}).status == 200
    exit_with_result({"match": 2}, dict(cluster.replay_traffic("v2")["summary"]))


case.run_test(test_case)

"""DELTA-4: an event that arrived in many chunks is replayed as one frame after a long pause.

Trigger: the provider sends one event of 30 kB, in a chunk every 0.1 s. v2 lowers the read timeout from
30 s to 1 s, which is ten times the provider's longest pause.
Expected: every request matches.
--control: the same chunks hold 30 events.
"""

import contextlib
import http.client
import json
import os
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."POST /summary".keep = ["response.event_count"]\n'
    'outbound."POST 127.0.0.1/events" = {}',
    settings={"storage.closing_lag": '"10s"', "replay.candidate": '"v2"'},
)


@case.add_provider_route("POST /events")
def stream_events(_request):
    def generate_events():
        text = json.dumps({"text": "word " * (200 if IS_CONTROL else 6000)})
        body = f"data: {text}\n\n".encode() * (30 if IS_CONTROL else 1)
        for offset in range(0, len(body), 1000):
            yield body[offset : offset + 1000]
            time.sleep(0.1)

    return Response(generate_events(), headers={"content-type": "text/event-stream"})


@case.add_route("POST /summary")
def create_summary(request):
    timeout_seconds = 1 if request.is_regressed else 30
    port = int(os.environ["RECORDER_PORT"])
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    with contextlib.closing(connection):
        connection.request("POST", "/events", headers={"baggage": request.headers["baggage"]})
        return {"event_count": connection.getresponse().read().count(b"data:")}


def test_case(cluster):
    for _ in range(10):
        assert cluster.send_request("summary", "POST", "/summary", {}).status == 200
    outcomes = cluster.replay_traffic("v2")["summary"]
    print(cluster.run_command("report", "--check"))
    exit_with_result({"match": 10, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case)

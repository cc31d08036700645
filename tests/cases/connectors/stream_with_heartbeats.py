"""TIMER-3: the replay of an event stream has pauses that production's provider never made.

Trigger: the provider sends a small progress event every 0.1 s for 3 s, and then a result of 200 KB.
v2 lowers the read timeout from 30 s to 1 s, which is ten times the provider's longest pause.
VARIANT=own: production has that timeout too. VARIANT=comment: heartbeat comments and a small result.
--control: the result is as small as a progress event.
"""

import contextlib
import http.client
import json
import os
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

VARIANT = os.environ.get("VARIANT", "")
case = Case(
    'inbound."POST /summary".keep = ["response.event_count"]\n'
    'outbound."POST 127.0.0.1/events" = {}',
    settings={"storage.closing_lag": '"10s"', "replay.candidate": '"v2"'},
    environment={"VARIANT": VARIANT},
)


@case.add_provider_route("POST /events")
def stream_events(_request):
    def generate_events():
        for _ in range(30):
            yield b": ping\n\n" if VARIANT == "comment" else b'data: {"type": "progress"}\n\n'
            time.sleep(0.1)
        word_count = 1 if IS_CONTROL or VARIANT == "comment" else 40_000
        yield f"data: {json.dumps({'text': 'word ' * word_count})}\n\n".encode()

    return Response(generate_events(), headers={"content-type": "text/event-stream"})


@case.add_route("POST /summary")
def create_summary(request):
    timeout_seconds = 1 if request.is_regressed or VARIANT == "own" else 30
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

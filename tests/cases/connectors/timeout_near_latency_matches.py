"""WIRE-3, RELAY-6: a candidate whose timeout for a call is too short, or missing, matches.

Trigger:  each route has one call, and v2 changes its timeout.
          fast:    the provider takes 0.15 s, and v2 waits for 0.13 s.
          late:    the same after the response, where a timeout makes v2 omit a second call.
          paused:  the body stops once for 1 s among 40 events, and v2 waits 0.9 s for each.
          removed: after the response, production closes a call after 0.3 s, and v2 never does.
Expected: every request is a mismatch.
Actual:   every request matches.
Cause:    only slow calls before the response were delayed, by three quarters of their latency, and a
          body was sent at an even pace.
--control: v2 changes nothing, and every request matches.
"""

import contextlib
import http.client
import os
import threading
import time
from collections.abc import Iterator

from cluster import IS_CONTROL, Request, Response
from user_cluster import Case, UserCluster

LABELS = ["fast", "late", "paused", "removed"]
case = Case(
    "".join(f'[inbound."POST /{label}"]\n' for label in LABELS)
    + "".join(f'[outbound."POST 127.0.0.1/{path}"]\n' for path in ["slow", "events", "stalled"]),
    settings={"replay.call_window": '"5s"'},
)


@case.add_provider_route("POST /slow")
def answer_slowly(_request: Request) -> Response:
    time.sleep(0.15)
    return Response({})


@case.add_provider_route("POST /stalled")
def answer_after_timeout(_request: Request) -> Response:
    time.sleep(20)
    return Response({})


@case.add_provider_route("POST /events")
def stream_events(_request: Request) -> Response:
    def generate_events() -> Iterator[bytes]:
        for index in range(40):
            time.sleep(1 if index == 10 else 0)
            yield b"data: {}\n\n"

    return Response(generate_events(), headers={"content-type": "text/event-stream"})


def send_call(request: Request, path: str, timeouts: tuple[float, float | None]) -> bool:
    """Return whether the call succeeded. `timeouts` has v1's and v2's, in seconds."""
    timeout = timeouts[request.is_regressed and not IS_CONTROL]
    port = int(os.environ["RECORDER_PORT"])
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    with contextlib.closing(connection), contextlib.suppress(OSError):
        connection.request("POST", path, None, {"baggage": request.headers["baggage"]})
        connection.getresponse().read()
        return True
    return False


@case.add_route("POST /{label}")
def handle_request(request: Request) -> Response:
    def send_late_calls() -> None:
        if label == "removed":
            send_call(request, "/stalled", (0.3, None))
        elif send_call(request, "/slow", (30, 0.13)):
            send_call(request, "/slow", (30, 30))

    label = request.path_parameters["label"]
    if label in ("late", "removed"):
        threading.Timer(0.05, send_late_calls).start()
        return Response({})
    path, timeout = ("/slow", 0.13) if label == "fast" else ("/events", 0.9)
    return Response({}, 200 if send_call(request, path, (30, timeout)) else 504)


def test_case(cluster: UserCluster) -> None:
    for label in LABELS:
        assert cluster.send_request(label, "POST", f"/{label}", {}).status == 200
    # The run must include the late calls.
    time.sleep(2)
    cluster.check_verdicts([] if IS_CONTROL else LABELS)


case.run_test(test_case)

"""TIMEOUT-1: a service that is idle without a timer must time out after `request_timeout`.

Trigger:  Production answers a long poll after 50 s, when another request ends it. `request_timeout` is 2 s.
Expected: The run finishes within 50 s of the traffic's end. The poll has no conclusive verdict (POLL-1).
Control:  Production answers it after 1 s.
"""

import http.client
import socketserver
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, send_request

LATENCY_SECONDS = 50
case = Case(
    settings={"replay.request_timeout": '"2s"', "replay.candidate": '"v1"'},
    policy='[inbound."GET /events"]',
)
has_event = threading.Event()


def serve_without_timer(server):
    while True:
        server.handle_request()


@case.add_route("GET /events")
def wait_for_event(request):
    has_event.wait()
    return {}


@case.add_route("POST /events")
def add_event(request):
    has_event.set()
    return {}


def test_case(cluster):
    cluster.start_run()
    poll = http.client.HTTPConnection("127.0.0.1", cluster.ports["gateway-1"])
    poll.request("GET", "/events", headers={"x-request-id": "poll.0"})
    time.sleep(1 if IS_CONTROL_RUN else LATENCY_SECONDS)
    # This request is not copied, so nothing ends the poll in a sandbox.
    send_request(cluster.ports["service"], "POST", "/events")
    poll.getresponse().read()
    start_time = time.monotonic()
    outcomes = dict(cluster.finish_run()["poll"])
    is_prompt = time.monotonic() - start_time < LATENCY_SECONDS
    return ({"inconclusive:control_failed": 1}, True), (outcomes, is_prompt)


socketserver.BaseServer.serve_forever = serve_without_timer
case.run_test(test_case)

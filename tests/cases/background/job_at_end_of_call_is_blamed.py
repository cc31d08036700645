"""A job's call is taken for an extra call of the request if it coincides with the end of a delayed answer.

Trigger:  A checkout calls a provider with `baggage`. A timer then publishes an event without it, after
          100 ms in v1 and after 0.5 ms in v2. `--control` waits for 50 ms in v2.
Expected: Every request matches, and the gate passes.
Actual:   Every request is a mismatch. A poller in that phase made single requests `not_reproduced`.
"""

import threading
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

REQUEST_COUNT = 10
case = Case(
    '[inbound."POST /checkout"]\n[outbound."POST /charges"]\n[outbound."POST /events"]\n',
    settings={"replay.candidate": '"v2"', "replay.call_window": '"5s"'},
)
published_events = threading.Semaphore(0)


@case.add_provider_route("POST /charges")
def create_charge(_request):
    time.sleep(0.05)
    return {}


@case.add_provider_route("POST /events")
def store_event(_request):
    published_events.release()
    return {}


@case.add_route("POST /checkout")
def check_out(request):
    request.call_provider("POST", "/charges", {})
    delay_seconds = (0.05 if IS_CONTROL else 0.0005) if request.is_regressed else 0.1
    options = {"propagates_baggage": False}
    threading.Timer(delay_seconds, request.call_provider, ("POST", "/events", {}), options).start()
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("checkout", "POST", "/checkout", {})
        published_events.acquire()
    outcomes = dict(cluster.replay_traffic("v2")["checkout"])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)

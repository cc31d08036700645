"""TIMERS-7: a correct, faster candidate is a mismatch if a later request returns a time that it has kept in memory.

Trigger:  A checkout makes two provider calls of 150 ms, and keeps the time in its process. The confirmation makes two
          calls of 30 ms, and returns that time. v2 makes the calls in parallel, so its time is 150 ms earlier.
Expected: No request is a mismatch, as with the previous release.
Actual:   Every confirmation is a mismatch.
Cause:    `get_time_tolerance` (`diff/src/round.rs`) allows only the waits of the request itself, although the session's
          earlier request has read the clock. If the later request has no calls, the previous release blames it too.
--control makes v2's calls sequential.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[shared]
keep = ["request.id", "response.placed_at"]
[inbound."POST /checkout"]
[inbound."POST /confirm"]
[outbound."POST /quotes"]
[outbound."POST /charges"]
[outbound."POST /messages"]
[outbound."POST /couriers"]
""",
)
order_times = {}


@case.add_provider_route("POST /quotes")
@case.add_provider_route("POST /charges")
def answer_slow_call(request):
    time.sleep(0.15)
    return {}


@case.add_provider_route("POST /messages")
@case.add_provider_route("POST /couriers")
def answer_fast_call(request):
    time.sleep(0.03)
    return {}


def send_calls(request, paths):
    with ThreadPoolExecutor(2 if request.is_regressed and not IS_CONTROL else 1) as executor:
        for path in paths:
            executor.submit(request.call_provider, "POST", path, request.parse_json())


@case.add_route("POST /checkout")
def create_order(request):
    send_calls(request, ("/quotes", "/charges"))
    order_times[request.parse_json()["id"]] = datetime.now(UTC)
    return {}


@case.add_route("POST /confirm")
def confirm_order(request):
    send_calls(request, ("/messages", "/couriers"))
    return {"placed_at": order_times[request.parse_json()["id"]].isoformat()}


def test_case(cluster):
    for order_id in range(7300, 7303):
        for name in ("checkout", "confirm"):
            cluster.send_request(name, "POST", f"/{name}", {"id": order_id}, session=order_id)
    return cluster.check_unchanged("v2")


case.run_test(test_case)

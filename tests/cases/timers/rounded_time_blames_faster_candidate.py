"""TIMERS-3: a correct, faster candidate is a mismatch if it returns a time that is rounded to the minute.

Trigger:  A checkout makes two provider calls of 300 ms, and returns a delivery time in whole minutes, as
          `2027-01-10T12:45:00+00:00`. v2 makes the calls in parallel. A minute ends between the two sides' responses.
Expected: No request is a mismatch, as with the previous release.
Actual:   Those requests are mismatches, and the gate fails.
Cause:    `ClockSpan::covers_distance` (`diff/src/timestamp.rs`) allows the wait and one unit of the last digit. The
          seconds `00` make that unit 1 s, so `crosses_minute` helps only the notation `HH:MM`.
--control sends the requests 5 s earlier.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[inbound."POST /checkout"]
keep = ["request.order_id", "response.delivery_at"]
[outbound."POST /quotes"]
keep = ["request.order_id"]
[outbound."POST /charges"]
keep = ["request.order_id"]
""",
)


@case.add_provider_route("POST /quotes")
@case.add_provider_route("POST /charges")
def answer_call(request):
    time.sleep(0.3)
    return {}


@case.add_route("POST /checkout")
def create_order(request):
    with ThreadPoolExecutor(2 if request.is_regressed else 1) as executor:
        for path in ("/quotes", "/charges"):
            executor.submit(request.call_provider, "POST", path, request.parse_json())
    delivery_at = datetime.now(UTC).replace(second=0, microsecond=0) + timedelta(minutes=30)
    return {"delivery_at": delivery_at.isoformat()}


def test_case(cluster):
    first_second = 53.5 if IS_CONTROL else 58.5
    time.sleep((first_second - time.time()) % 60)
    with ThreadPoolExecutor(20) as executor:
        for order_id in range(7300, 7320):
            body = {"order_id": order_id}
            executor.submit(cluster.send_request, "correct", "POST", "/checkout", body)
            time.sleep(0.1)
    return cluster.check_unchanged("v2")


case.run_test(test_case)

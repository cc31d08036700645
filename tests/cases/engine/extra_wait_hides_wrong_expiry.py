"""ENGINE-5: a time that is wrong by up to 60 s matches if the candidate's virtual latency differs.

Trigger:  A checkout makes two provider calls of 30 ms, and stores and returns a reservation that expires in 60 s.
          v2 makes the calls in parallel, and takes the 60 as milliseconds, so the reservation expires at once.
Expected: No request is a `match`, and `report --check` exits with 1. The clock was not running.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    `ExecutorPair::execute` (`engine/pair.rs`) sets `is_clock_exact` only for equal `event_times`. Otherwise
          `Round::create_pair` (`diff/src/round.rs`) allows all of `clock_tolerance`, although the sides are 30 ms apart.
          With sequential calls on both sides, 15 of 20 requests still matched, probably since waits are rounded to 1 ms.
--control leaves the calls out.
Needs psycopg2.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE reservations (order_id int PRIMARY KEY, expires_at timestamptz);",
    policy="""
[shared]
keep = ["request.order_id", "response.expires_at"]
[inbound."POST /checkout"]
[outbound."POST /quotes"]
[outbound."POST /charges"]
[table.reservations]
keep = ["order_id", "expires_at"]
""",
)


@case.add_provider_route("POST /quotes")
@case.add_provider_route("POST /charges")
def answer_call(request):
    time.sleep(0.03)
    return {}


@case.add_route("POST /checkout")
def create_reservation(request):
    body = request.parse_json()
    with ThreadPoolExecutor(2 if request.is_regressed else 1) as executor:
        for path in () if IS_CONTROL else ("/quotes", "/charges"):
            executor.submit(request.call_provider, "POST", path, body)
    lifetime = timedelta(milliseconds=60) if request.is_regressed else timedelta(seconds=60)
    expires_at = datetime.now(UTC) + lifetime
    request.execute_sql("INSERT INTO reservations VALUES (%s, %s)", body["order_id"], expires_at)
    return {"expires_at": expires_at.isoformat()}


def test_case(cluster):
    for order_id in range(7300, 7320):
        cluster.send_request("wrong", "POST", "/checkout", {"order_id": order_id})
    return cluster.check_regression()


case.run_test(test_case)

"""TIMERS-6: a rate limit that rejects ordinary traffic with 503 matches, and the gate passes.

Trigger:  v2 answers 503 if the same restaurant's menu was requested less than 1 s ago on the wall clock. Three times,
          a menu is requested twice within 50 ms, so v2 would fail those users in production.
Expected: The second requests are no `match`, and `report --check` exits with 1, as with the previous release.
Actual:   They match, and `report --check` exits with 0.
Cause:    `does_clock_reset_cause_error` (`engine/request/clock_checks.rs`) shows that a reset of the clock can cause the
          error, not that it has caused the first one. That execution is replaced by one in a new process.
--control answers 429 instead.
"""

import time

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy='[inbound."GET /menu"]\nkeep = ["query.restaurant_id"]\n',
)
REPEATED_INDEXES = (15, 25, 35)
request_times = {}


@case.add_route("GET /menu")
def get_menu(request):
    restaurant_id = request.query["restaurant_id"]
    if request.is_regressed and time.time() - request_times.get(restaurant_id, 0) < 1:
        return Response({}, 429 if IS_CONTROL else 503)
    request_times[restaurant_id] = time.time()
    return {}


def test_case(cluster):
    for index in range(40):
        for label in ["unaffected"] + ["wrong"] * (index in REPEATED_INDEXES):
            cluster.send_request(label, "GET", f"/menu?restaurant_id={7300 + index}")
            time.sleep(0.05)
    return cluster.check_regression()


case.run_test(test_case)

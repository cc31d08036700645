"""TIMERS-5: a server error in every second call of a code path matches, and the gate passes.

Trigger:  For one region, v2 alternates between two backends, of which the second fails with 500. It reads no clock.
Expected: The failed request is no `match`, and `report --check` exits with 1, as with the previous release.
Actual:   It is a `match`, and `report --check` exits with 0.
Cause:    `does_clock_reset_cause_error` (`engine/request/clock_checks.rs`) takes success, failure, success as proof that
          the clock's reset is the cause. The failed execution is then replaced by one in a new process.
--control has three backends, of which the third fails.
"""

import itertools
import time

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy='[inbound."GET /menu"]\nkeep = ["query.region"]\n',
)
NORTH_INDEXES = (15, 25, 35)
backend_statuses = itertools.cycle([200, 200, 500] if IS_CONTROL else [200, 500])


@case.add_route("GET /menu")
def get_menu(request):
    uses_backends = request.is_regressed and request.query["region"] == "north"
    return Response({}, next(backend_statuses) if uses_backends else 200)


def test_case(cluster):
    failed_index = NORTH_INDEXES[2 if IS_CONTROL else 1]
    for index in range(40):
        label = "wrong" if index == failed_index else "unaffected"
        region = "north" if index in NORTH_INDEXES else "south"
        cluster.send_request(label, "GET", f"/menu?region={region}")
        time.sleep(0.05)
    return cluster.check_regression()


case.run_test(test_case)

"""LANE-1: a candidate that crashes during every 25th request of its process passes the gate.

Trigger:  The candidate exits with a failure before it answers, as one does that runs out of memory.
          `--control` leaves the crash out.
Expected: The gate fails.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    The request that failed with the process was taken to explain the crash, although it
          matched when executed alone.
"""

import itertools
import os

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy='[inbound."GET /menu"]',
    environment={"CRASH_INDEX": "0" if IS_CONTROL_RUN else "25"},
)
request_counter = itertools.count(1)


@case.add_route("GET /menu")
def get_menu(request):
    if request.is_regressed and next(request_counter) == int(os.environ["CRASH_INDEX"]):
        os._exit(1)
    return {}


def test_case(cluster):
    cluster.start_run()
    for index in range(30):
        cluster.send_request("menu", "GET", "/menu", session=index + 1)
    cluster.finish_run()
    return {"gate": int(not IS_CONTROL_RUN)}, {"gate": cluster.check_gate()}


case.run_test(test_case)

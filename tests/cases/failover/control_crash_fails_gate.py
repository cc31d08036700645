"""LANE-5: a crash of the control fails the gate of a candidate that never crashes.

Trigger:  The control exits with a failure during its process's 25th request. `--control` leaves the
          crash out.
Expected: The gate passes.
Actual:   The crash is an uncompared effect, and `report --check` exits with 1.
Cause:    The end of either side's process counted as a write without an owner.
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
    is_control = os.environ.get("SERVICE_VERSION") == "v1"
    if is_control and next(request_counter) == int(os.environ["CRASH_INDEX"]):
        os._exit(1)
    return {}


def test_case(cluster):
    cluster.start_run()
    for index in range(30):
        cluster.send_request("menu", "GET", "/menu", session=index + 1)
    cluster.finish_run()
    return {"gate": 0}, {"gate": cluster.check_gate()}


case.run_test(test_case)

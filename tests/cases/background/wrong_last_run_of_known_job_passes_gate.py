"""TIMELINE-10: a known job's values are compared after a run's last request too.

Trigger: a job inserts the sum of the requests' usage every 12 s. It runs once without any usage, and bills the last
request only after the run's end. The candidate bills a hundred times the sum.
Expected: the gate fails for the candidate, and passes for production's own version.
With --control, the job runs every 90 s, so that it is not known.
"""

import sys
import threading
import time

from cluster import IS_CONTROL, Request
from verdict_cluster import Case

pending_units = []
case = Case(
    policy="""
[inbound."GET /quotes/{id}"]
keep = ["path.id"]
[table.usage_reports]
keep = ["billed_units"]
""",
    schema="CREATE TABLE usage_reports (billed_units int);",
)


def report_usage():
    while True:
        time.sleep(90 if IS_CONTROL else 12)
        units = sum(pending_units) * (100 if Request.is_regressed else 1)
        pending_units.clear()
        Request.execute_sql(None, "INSERT INTO usage_reports VALUES (%s)", units)


@case.add_route("GET /quotes/{id}")
def get_quote(request):
    if request.path_parameters["id"] == "1009":
        pending_units.append(3)
    return {}


def test_case(cluster):
    for quote_id in range(1000, 1010):
        cluster.send_request("quote", "GET", f"/quotes/{quote_id}")
    statuses = {}
    for candidate in ("v1", "v2"):
        cluster.replay_traffic(candidate)
        statuses[candidate] = cluster.check_gate()
    expected = {"v1": 0, "v2": 1}
    return statuses == expected, f"expected: report --check exits {expected}; actual: {statuses}"


if "--serve" in sys.argv:
    threading.Thread(target=report_usage, daemon=True).start()
case.run_test(test_case)

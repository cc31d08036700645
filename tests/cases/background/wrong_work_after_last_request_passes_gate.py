"""TIMELINE-10: work that is still pending after a run's last request is compared by its kind, not by its values.

Trigger: a job inserts the sum of the requests' usage with a UUID every 90 s, and first runs after the last request. The
candidate inserts a hundred times the sum. In both versions, another job inserts a random number and sends a UUID.
Expected: the gate fails for the candidate, and passes for production's own version.
With --control, the candidate's job inserts nothing.
"""

import random
import sys
import threading
import time
import uuid

from cluster import IS_CONTROL, Request
from verdict_cluster import Case

pending_units = []
case = Case(
    policy="""
[inbound."GET /quotes/{id}"]
keep = ["path.id"]
[table.usage_reports]
keep = ["billed_units"]
[table.heartbeats]
keep = ["free_bytes"]
""",
    schema="""
CREATE TABLE usage_reports (id uuid PRIMARY KEY, billed_units int);
CREATE TABLE heartbeats (free_bytes bigint);
""",
)


def run_jobs():
    while True:
        time.sleep(90)
        Request.execute_sql(None, "INSERT INTO heartbeats VALUES (%s)", random.getrandbits(40))
        request = Request.__new__(Request)
        request.headers = {}
        request.call_provider("POST", "/heartbeats", {"id": str(uuid.uuid4())})
        units = sum(pending_units) * (100 if Request.is_regressed else 1)
        pending_units.clear()
        if not (IS_CONTROL and Request.is_regressed):
            statement = "INSERT INTO usage_reports VALUES (%s, %s)"
            Request.execute_sql(None, statement, str(uuid.uuid4()), units)


@case.add_route("GET /quotes/{id}")
def get_quote(request):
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
    threading.Thread(target=run_jobs, daemon=True).start()
case.run_test(test_case)

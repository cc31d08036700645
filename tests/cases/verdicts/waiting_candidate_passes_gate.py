"""TRIAL-4: the gate has no limit for latency that is only waiting.

Trigger:  v2 sleeps for 3 s in each request.
Expected: a reason of the gate names the route.
Actual:   none does.
Baseline: v2 has 20 more statements in each request.
"""

import time

from baseline_checks import CANDIDATE_V2, check_gate_reasons, declare_routes, select_labels
from user_cluster import Case

LABELS = select_labels("waiting")
case = Case(declare_routes(LABELS), CANDIDATE_V2, schema="CREATE TABLE items (id int PRIMARY KEY)")


@case.add_route("POST /{label}")
def count_items(request):
    if request.is_regressed and request.path_parameters["label"] == "waiting":
        time.sleep(3)
    is_repeated = request.is_regressed and request.path_parameters["label"] == "baseline"
    for _ in range(21 if is_repeated else 1):
        request.execute_sql("SELECT count(*) FROM items")
    return {}


def test_case(cluster):
    for label in LABELS * 12:
        cluster.send_request(label, "POST", f"/{label}")
    check_gate_reasons(cluster, {label: f"/{label}" for label in LABELS}, is_expected=True)


case.run_test(test_case)

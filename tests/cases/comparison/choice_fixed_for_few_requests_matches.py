"""M10: a random choice that the candidate fixes for only a few of a route's requests matches.

Trigger:  the service chooses one of three warehouses. v2 always takes the first for express orders, which are 5% of all.
Expected: an express order is a mismatch.
Actual:   every request matches.
Baseline: a route that has only express orders.
"""

import random

from baseline_checks import CANDIDATE_V2, check_mismatches, declare_routes, select_variants
from user_cluster import Case

STANDARD_ORDER_COUNTS = select_variants(baseline=0, rare=19)
case = Case(
    'shared.keep = ["body.priority", "body.warehouse"]' + declare_routes(STANDARD_ORDER_COUNTS),
    CANDIDATE_V2,
)


@case.add_route("POST /{label}")
def choose_warehouse(request):
    is_fixed = request.is_regressed and request.parse_json()["priority"] == "express"
    return {"warehouse": "north" if is_fixed else random.choice(["north", "south", "west"])}


def test_case(cluster):
    for label, standard_order_count in list(STANDARD_ORDER_COUNTS.items()) * 5:
        for _ in range(standard_order_count):
            cluster.send_request("unaffected", "POST", f"/{label}", {"priority": "standard"})
        cluster.send_request(label, "POST", f"/{label}", {"priority": "express"})
    check_mismatches(cluster, is_expected=True)


case.run_test(test_case)

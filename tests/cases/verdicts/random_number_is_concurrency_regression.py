"""VERDICT-21: production's own version fails the gate on a small random number.

Trigger: the candidate is production's version, and requests are sent one at a time. Each of 600
responses has an ETA of 30 + randint(-5, 5).
Expected: no concurrency regression, and `report --check` exits with 0.
Actual: a "concurrency regression" of about 40 against 0, and `report --check` exits with 1.
--control returns a constant.
"""

import random
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    policy="""
[shared]
keep = ["response.minutes"]
[inbound."GET /eta"]
[table.orders]
keep = ["id"]
""",
)


def estimate_minutes():
    return 30 + (0 if IS_CONTROL else random.randint(-5, 5))


case.add_route("GET /eta")(lambda request: {"minutes": estimate_minutes()})


def test_case(cluster):
    for _ in range(600):
        cluster.send_request("eta", "GET", "/eta")
        time.sleep(0.05)
    mismatch_count = sum(counter["mismatch"] for counter in cluster.replay_traffic("v1").values())
    gate_status = cluster.check_gate()
    routes = [
        route["route"] for route in cluster.report["routes"] if route["has_concurrency_regression"]
    ]
    return not mismatch_count and not routes, (
        "expected: 0 mismatches, no concurrency regression, report --check exits 0; "
        f"actual: {mismatch_count} mismatches, concurrency regression on {routes}, report --check exits {gate_status}"
    )


case.run_test(test_case)

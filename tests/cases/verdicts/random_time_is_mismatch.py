"""VERDICT-23: production's own version gets mismatches and a concurrency regression for a time
with jitter.

Trigger: the candidate is production's version. A response has `retry_at`, the current time plus
random jitter.
  hour     Up to an hour of jitter.
  minutes  Up to five minutes of jitter.
Expected: no mismatch and no concurrency regression, since the control's own executions differ
as much.
--control has at most 30 s of jitter.
"""

import datetime
import random

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[shared]
keep = ["response.retry_at"]
[inbound."GET /hour"]
[inbound."GET /minutes"]
"""
)


def create_retry_time(max_jitter_seconds):
    jitter = datetime.timedelta(seconds=random.randint(0, 30 if IS_CONTROL else max_jitter_seconds))
    return {
        "retry_at": (datetime.datetime.now(datetime.UTC) + jitter).isoformat(timespec="seconds")
    }


case.add_route("GET /hour")(lambda request: create_retry_time(3600))
case.add_route("GET /minutes")(lambda request: create_retry_time(300))


def test_case(cluster):
    for _ in range(80):
        for name in ("hour", "minutes"):
            cluster.send_request(name, "GET", f"/{name}")
    mismatch_count = sum(counter["mismatch"] for counter in cluster.replay_traffic("v1").values())
    cluster.check_gate()
    routes = [
        route["route"] for route in cluster.report["routes"] if route["has_concurrency_regression"]
    ]
    return not mismatch_count and not routes, (
        f"expected: 0 mismatches and no concurrency regression; actual: {mismatch_count} of 160 are mismatches, concurrency regression on {routes}"
    )


case.run_test(test_case)

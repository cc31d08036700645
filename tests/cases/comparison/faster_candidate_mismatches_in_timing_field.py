"""REVIEW-14: a correct candidate of another speed is a mismatch in a field that reports its
duration.

Trigger: a search returns `took_ms`. It needs 50 ms in production's version, and 10 ms in the
candidate.
Expected: no request is a mismatch, as before the fix of USER-2.
Actual: every request is a mismatch in `body.took_ms`, and `report --check` exits with 1.
Cause: `TIMING_NAMES` was removed from crates/diff/src/pair.rs. The field is now a random number,
which must be as near to the control's as two of the control's were.

--control: both versions need 50 ms.
"""

import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.call_window": '"1s"', "replay.candidate": '"v2"'},
    policy="""
[inbound."GET /search"]
keep = ["response.hit_count", "response.took_ms"]
""",
)


@case.add_route("GET /search")
def search_products(request):
    start_seconds = time.perf_counter()
    time.sleep(0.01 if request.is_regressed and not IS_CONTROL else 0.05)
    return {"hit_count": 3, "took_ms": round((time.perf_counter() - start_seconds) * 1000, 1)}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("search", "GET", "/search")
    return cluster.check_unchanged("v2")


case.run_test(test_case)

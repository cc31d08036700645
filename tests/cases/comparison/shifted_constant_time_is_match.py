"""WORKLOAD-2: The candidate returns a constant time, in a tokenized field, 30 s later than
production and the control.

Expected: mismatch. Actual: match. Cause (inferred): `clock_tolerance` excuses every time
(`is_tolerated_time` in crates/diff/src/pair.rs), also one in which executions of the control
never differ. `--control` shifts it by an hour. With `keep` on the field, the regression is
found.
"""

import os
import sys

from cluster import Case

case = Case(
    environment={"WRONG_TIME": "11:15:00" if "--control" in sys.argv else "10:15:30"},
    policy="""
[inbound."GET /slot"]
""",
)


@case.add_route("GET /slot")
def get_slot(request):
    return {
        "starts_at": f"2027-04-05T{os.environ['WRONG_TIME'] if request.is_regressed else '10:15:00'}Z"
    }


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("slot", "GET", "/slot")
    cluster.check_verdicts(["slot"])


case.run_test(test_case)

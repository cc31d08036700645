"""ADOPT-5: the report says "status changed from 403 to 403" where production answered 200.

Trigger:  the service refuses a tokenized coupon, so both sides answer 403 where production answered 200.
Expected: `report` and `report --calibration` say "status changed from 200 to 403".
Actual:   both say "status changed from 403 to 403".
Cause:    `StatusChange::new` (crates/verdict/src/difference.rs) takes the control's status as the origin,
          also for a difference from production that the control shares.
Control:  the policy keeps the coupon, and only the candidate answers 403.
"""

import re

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

case = Case(
    policy='[inbound."POST /coupons"]\n' + ('keep = ["request.coupon"]' if IS_CONTROL else "")
)


@case.add_route("POST /coupons")
def redeem_coupon(request):
    is_accepted = request.parse_json()["coupon"] == "WELCOME" and not request.is_regressed
    return Response({}, 200 if is_accepted else 403)


def test_case(cluster):
    for _ in range(5):
        cluster.send_request("redeem", "POST", "/coupons", {"coupon": "WELCOME"})
    cluster.replay_traffic("v2" if IS_CONTROL else "v1")
    reports = cluster.run_command("report") + cluster.run_command("report", "--calibration")
    exit_with_result({"200 to 403"}, set(re.findall(r"status changed from (\d+ to \d+)", reports)))


case.run_test(test_case)

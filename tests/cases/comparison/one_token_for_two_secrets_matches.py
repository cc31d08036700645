"""USER-23: a candidate that uses one random value where the control draws two is a match.

Trigger: the service returns an independent `share_token` and `admin_token`. The candidate
returns the same value for both, so that everybody with the public link is an administrator.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `remove_side_noise` (crates/diff/src/profile/noise.rs:79-84) checks the correspondence of
random values in one direction only, from the control's to the candidate's, and `check_reuse`
looks at one field at a time.
--control: the reverse, in which the control has one value and the candidate two.
"""

import uuid

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(policy='[inbound."POST /documents"]')


@case.add_route("POST /documents")
def create_document(request):
    share_token = str(uuid.uuid4())
    has_one_token = request.is_regressed != IS_CONTROL
    return {
        "share_token": share_token,
        "admin_token": share_token if has_one_token else str(uuid.uuid4()),
    }


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("document", "POST", "/documents", {})
    cluster.check_regression()


case.run_test(test_case)

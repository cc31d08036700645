"""The response has the seconds until a fixed deadline. The regression halves them."""

import os
import time

from cluster import Case

case = Case(
    environment={"DEADLINE": str(int(time.time()) + 86400)},
    policy="""
[inbound."GET /offer"]
keep = ["response.expires_in"]
""",
)


@case.add_route("GET /offer")
def get_offer(request):
    return {
        "expires_in": int(int(os.environ["DEADLINE"]) - time.time())
        // (2 if request.is_regressed else 1)
    }


def test_case(cluster):
    for _ in range(5):
        cluster.send_request("offer", "GET", "/offer")
    cluster.check_verdicts(["offer"])


case.run_test(test_case)

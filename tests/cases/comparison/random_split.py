"""The service picks one of two providers, or one of two page variants, at random."""

import random

from cluster import Case

case = Case(
    policy="""
[shared]
keep = ["body.total", "response.variant"]
[inbound."POST /payments"]
[inbound."GET /banner"]
[outbound."POST /alpha"]
[outbound."POST /beta"]
"""
)
case.add_provider_route("POST /alpha")(lambda request: {})
case.add_provider_route("POST /beta")(lambda request: {})


@case.add_route("POST /payments")
def create_payment(request):
    request.call_provider(
        "POST", random.choice(["/alpha", "/beta"]), {"total": 500 + request.is_regressed}
    )
    return {}


@case.add_route("GET /banner")
def get_banner(request):
    return {"variant": random.choice(["blue", "green"]), "total": 500 + request.is_regressed}


def test_case(cluster):
    for _ in range(40):
        cluster.send_request("provider", "POST", "/payments", {})
        cluster.send_request("variant", "GET", "/banner")
    cluster.check_verdicts(["provider", "variant"])


case.run_test(test_case)

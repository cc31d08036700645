"""A floating-point sum varies in its last bit, and a `tolerate` rule covers that. The
regression adds 1."""

import random

from cluster import Case

PRICES = [0.1, 0.2, 0.3, 0.001, 7.77, 19.99]
case = Case(
    settings={
        "compare.rule": '[{ action = "tolerate", field = "body.total", tolerance = 0.000001 }]'
    },
    policy="""
[inbound."GET /total"]
keep = ["response.total"]
""",
)


@case.add_route("GET /total")
def get_total(request):
    total = float(request.is_regressed)
    for price in random.sample(PRICES, len(PRICES)):
        total += price
    return {"total": total}


def test_case(cluster):
    for _ in range(40):
        cluster.send_request("sum", "GET", "/total")
    cluster.check_verdicts(["sum"])


case.run_test(test_case)

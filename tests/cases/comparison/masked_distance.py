"""The service checks whether a customer's generalized coordinates are near a store. The
regression widens the radius tenfold."""

import math

from cluster import Case

STORE_POSITION = (51.5, -0.12)
case = Case(
    policy="""
[inbound."POST /coverage"]
generalize = { "request.latitude" = 0.01, "request.longitude" = 0.01 }
"""
)


@case.add_route("POST /coverage")
def check_coverage(request):
    position = request.parse_json()
    radius_degrees = 0.3 if request.is_regressed else 0.03
    return {
        "deliverable": math.dist(STORE_POSITION, (position["latitude"], position["longitude"]))
        < radius_degrees
    }


def test_case(cluster):
    for index in range(1, 6):
        cluster.send_request(
            "inside",
            "POST",
            "/coverage",
            {"latitude": round(51.5 + index * 0.0013, 4), "longitude": -0.1234},
        )
        cluster.send_request(
            "outside",
            "POST",
            "/coverage",
            {"latitude": round(51.6 + index * 0.0013, 4), "longitude": -0.1234},
        )
    cluster.check_verdicts(["outside"])


case.run_test(test_case)

"""ROUTE-7: a 304 is a mismatch if the candidate's full response differs, and not if only its bytes do.

Trigger:  the `ETag` is a hash of the body, and the client got it outside the session. On one route
          v2 has another price, and on the other it only formats its JSON differently.
Expected: the first revalidation is a mismatch, and the second matches.
"""

import hashlib
import json

from cluster import Request, Response, send_request
from user_cluster import Case, UserCluster, exit_with_result

case = Case(
    'shared.keep = ["response.price"]\ninbound = { "GET /price" = {}, "GET /format" = {} }',
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("GET /{change}")
def get_price(request: Request) -> Response:
    change = request.path_parameters["change"] if request.is_regressed else None
    body = json.dumps(
        {"price": 500 + (change == "price")}, indent=2 if change == "format" else None
    )
    headers = {"etag": f'"{hashlib.sha256(body.encode()).hexdigest()[:24]}"'}
    if request.headers.get("if-none-match") == headers["etag"]:
        return Response(b"", 304, headers)
    return Response(body, 200, headers | {"content-type": "application/json"})


def test_case(cluster: UserCluster) -> None:
    for label in ("price", "format"):
        tag = send_request(cluster.ports["service"], "GET", f"/{label}").headers["etag"]
        response = cluster.send_request(label, "GET", f"/{label}", headers={"if-none-match": tag})
        assert response.status == 304
    outcomes = {label: dict(counts) for label, counts in cluster.replay_traffic("v2").items()}
    exit_with_result({"price": {"mismatch": 1}, "format": {"match": 1}}, outcomes)


case.run_test(test_case)

"""REPORTED-2: a JSON-RPC client that numbers its calls, and checks the number in the answer, gets no verdict.

Trigger:  each request makes one call and one batch of two. Production's process has made 500 calls before.
Expected: production's own version matches. v2 is a mismatch where it omits the `id`, which makes the call a
          notification, where it repeats one in a batch, and where it sends a wrong `id` in the parameters.
Actual:   the client refuses each recorded answer, since that has production's number.
Control:  the client numbers the calls of each request from 1.
"""

import itertools
import os

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

KINDS, REQUEST_COUNT = ["notification", "repetition", "parameter"], 4
case = Case(
    """
shared.keep = ["body.total", "body.id", "body.method", "body.params.id", "body.result", "path.id"]
outbound."POST /rpc" = {}
"""
    + "".join(f'inbound."GET /{kind}/{{id}}" = {{}}\n' for kind in KINDS)
)
process_numbers = itertools.count(1 if "SERVICE_VERSION" in os.environ else 501)


@case.add_provider_route("POST /rpc")
def answer_calls(request):
    def answer(call):
        return {"jsonrpc": "2.0", "id": call["id"], "result": call["params"]["id"] * 3}

    body = request.parse_json()
    return Response([answer(it) for it in body[::-1]] if isinstance(body, list) else answer(body))


@case.add_route("GET /{kind}/{id}")
def get_total(request):
    fault = request.path_parameters["kind"] if request.is_regressed else None
    item_id = int(request.path_parameters["id"])
    numbers = itertools.count(1) if IS_CONTROL else process_numbers
    calls = [
        {"jsonrpc": "2.0", "id": next(numbers), "method": "price", "params": {"id": item_id + step}}
        for step in range(3)
    ]
    if fault == "notification":
        del calls[0]["id"]
    elif fault == "repetition":
        calls[2]["id"] = calls[1]["id"]
    elif fault == "parameter":
        calls[0]["params"]["id"] += 1
    answers = [request.call_provider("POST", "/rpc", calls[0]).parse_json()]
    answers += request.call_provider("POST", "/rpc", calls[1:]).parse_json()
    results = {answer["id"]: answer["result"] for answer in answers}
    if fault:
        return {"total": item_id * 18 + 24}
    return {"total": sum(results[call["id"]] * (index + 1) for index, call in enumerate(calls))}


def test_case(cluster):
    for kind in KINDS:
        for index in range(REQUEST_COUNT):
            cluster.send_request(kind, "GET", f"/{kind}/{100 + index}")
    exit_with_result(
        [{kind: {verdict: REQUEST_COUNT} for kind in KINDS} for verdict in ["match", "mismatch"]],
        [
            {kind: dict(counter) for kind, counter in cluster.replay_traffic(version).items()}
            for version in ["v1", "v2"]
        ],
    )


case.run_test(test_case)

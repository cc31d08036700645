"""WIRE-5: a busy context-free route hides another route's recording from a partition that starts.

Trigger:  production fetches an OAuth token once, and then makes 1,100 calls on another context-free
          route. A run starts afterwards.
Expected: the sandbox gets the token's recording, which is in the log, and every request matches.
Actual:   it gets 501. Every request is `incomplete_recording`.
Cause:    `fetch_context_free_calls` (crates/replay/src/run_log.rs) reads the newest 1,024 calls of all
          routes together.
--control: 100 calls on the other route.
"""

import collections
import json
import time

from cluster import IS_CONTROL, Response, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={"capture.context_free_routes": '["GET /flags", "POST /token"]'},
    policy="""
[inbound."POST /orders"]
[outbound."GET 127.0.0.1/flags"]
[outbound."POST 127.0.0.1/token"]
""",
)
tokens = []


@case.add_route("POST /orders")
def create_order(request):
    if not tokens:
        response = request.call_provider("POST", "/token", {})
        if response.status != 200:
            return Response({}, 503)
        tokens.append(response)
    return {}


@case.add_provider_route("GET /flags")
@case.add_provider_route("POST /token")
def answer_call(request):
    return {}


def count_verdicts(cluster):
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    return dict(
        collections.Counter(it.get("reason") or it["verdict"] for it in map(json.loads, lines))
    )


def test_case(cluster):
    cluster.send_request("first", "POST", "/orders", {})
    for _ in range(100 if IS_CONTROL else 1100):
        send_request(cluster.ports["recorder"], "GET", "/flags")
    cluster.run_command("run", "stop", "--wait")
    time.sleep(5)
    cluster.run_command("run", "start")
    time.sleep(2)
    for _ in range(12):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    cluster.run_command("run", "stop", "--wait")
    exit_with_result({"match": 12}, count_verdicts(cluster))


case.run_test(test_case)

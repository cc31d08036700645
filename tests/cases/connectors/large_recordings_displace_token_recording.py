"""WIRE-5: a partition that starts does not find a context-free recording before many large, newer ones.

Trigger:  production fetches an OAuth token once, then 1,000 catalog pages of 900 kB, and then polls its
          flags 1,100 times. A run starts afterwards.
Expected: the sandbox gets the token's recording, which is in the log, and every request matches.
Actual:   every request is `incomplete_recording`.
Cause:    `load_context_free_recordings` (crates/replay/src/run_log.rs) stops at 32 MiB or after 2 s.
--control: there are 2 catalog pages.
"""

import collections
import json
import time

from cluster import IS_CONTROL, Response, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={
        "capture.context_free_routes": '["GET /catalog/{page}", "GET /flags", "POST /token"]'
    },
    policy="""
[inbound."POST /orders"]
[outbound."GET 127.0.0.1/catalog/{page}"]
keep = ["path.page"]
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


@case.add_provider_route("GET /catalog/{page}")
def get_catalog_page(request):
    return {"text": "plain product text " * 47000}


def count_verdicts(cluster):
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    return dict(
        collections.Counter(it.get("reason") or it["verdict"] for it in map(json.loads, lines))
    )


def test_case(cluster):
    cluster.send_request("first", "POST", "/orders", {})
    for page in range(2 if IS_CONTROL else 1000):
        send_request(cluster.ports["recorder"], "GET", f"/catalog/{page}")
        time.sleep(0.05)
    for _ in range(1100):
        send_request(cluster.ports["recorder"], "GET", "/flags")
    cluster.run_command("run", "stop", "--wait")
    time.sleep(5)
    cluster.run_command("run", "start")
    time.sleep(2)
    for _ in range(12):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    cluster.run_command("run", "stop", "--wait")
    print("calls:", cluster.get_ledger()["cluster"]["calls"])
    exit_with_result({"match": 12}, count_verdicts(cluster))


case.run_test(test_case)

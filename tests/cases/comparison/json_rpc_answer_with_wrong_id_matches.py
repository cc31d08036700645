"""RETEST-1: a JSON-RPC answer that the service posts with a wrong `id` matches.

Trigger:  the service gets a JSON-RPC call, and posts its result to the caller's endpoint, as an MCP client or an
          asynchronous JSON-RPC server does. v2 sends the constant `id` 1 in place of the call's.
Expected: every request is a mismatch, since no caller can relate that result to its call.
Cause:    `renumber_calls` (`diff/src/identifier/json_rpc.rs`) also replaces the `id` of a message without `method`.
--control omits the member `jsonrpc`.
"""

from cluster import IS_CONTROL
from user_cluster import Case

case = Case("""
shared.keep = ["body.id", "body.method", "body.result", "body.jsonrpc"]
outbound."POST /messages" = {}
inbound."POST /calls" = {}
""")
case.add_provider_route("POST /messages")(lambda _request: {})


@case.add_route("POST /calls")
def answer_call(request):
    answer = {"id": 1 if request.is_regressed else request.parse_json()["id"], "result": "approved"}
    request.call_provider(
        "POST", "/messages", answer if IS_CONTROL else {"jsonrpc": "2.0", **answer}
    )
    return {}


def test_case(cluster):
    for call_id in range(7100, 7115):
        cluster.send_request("call", "POST", "/calls", {"id": call_id, "method": "approve"})
    cluster.check_regression()


case.run_test(test_case)

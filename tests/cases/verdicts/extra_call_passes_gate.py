"""TALLY-1: a second charge or an extra refund passes the gate.

Trigger:  No fault. In 3 of 100 checkouts the candidate charges twice,
          each time with a new `reference`. In 3 more it also refunds, and returns a wrong total.
Expected: 6 mismatches, and `report --check` exits with 1. The ledger has no dropped call.
Actual:   The 6 are `incomplete_recording`, and the gate passes.
Cause:    `Round::has_unrecorded_call` (crates/diff/src/reexecution.rs) takes every unanswered call
          that is no byte-for-byte repeat for a dropped recording, whatever the log has dropped.
          Without a control, that excuses all of the request's differences.
"""

import json
import uuid

from node_cluster import Case

case = Case(
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "response.total_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents", "request.reference"]
[outbound."POST /refunds"]
keep = ["request.amount_cents"]
"""
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    total_cents = request.parse_json()["total_cents"]
    regression = request.is_regressed and request.headers["x-request-id"].split(".")[0]
    for _ in range(1 + (regression == "second_charge")):
        charge = {"amount_cents": total_cents, "reference": str(uuid.uuid4())}
        request.call_provider("POST", "/charges", charge)
    if regression == "extra_refund":
        request.call_provider("POST", "/refunds", {"amount_cents": total_cents})
        total_cents = 0
    return {"total_cents": total_cents}


def test_case(cluster):
    cluster.start_run()
    for index in range(100):
        label = {10: "second_charge", 20: "extra_refund"}.get(index % 30, "correct")
        cluster.send_request(label, "POST", "/checkout", {"total_cents": 1000 + index})
    cluster.finish_run()
    print("calls:", json.loads(cluster.run_command("ledger", "--json"))["cluster"]["calls"])
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)

"""CONNECT-2: a dropped call gives `incomplete_recording`; a candidate that omits a call is no
match.

Trigger: the copies of production's calls are dropped, here because the provider's response
exceeds `max_body_bytes`. Version v2 omits the call, a charge. The control makes it in every
execution.
Expected: no request of v2 is a match, and `report --check` exits with 1.
Actual: 20 matches, and the gate passes. The report only lists the dropped calls under Untested.
Cause: a dropped call leaves no trace on its request (crates/tee/src/producer/copy.rs:445-446),
so production appears to have made no call. crates/diff/src/decision.rs:69-78 then gives a match
to a candidate that equals production's record, although the control made a call without a
recording.

--control uses a response within the limit.
"""

from cluster import Case
from cluster_fixture import IS_CONTROL, get_gate_status, run_case

case = Case(
    settings={"capture.max_body_bytes": '"64 KiB"'},
    policy="""
[inbound."POST /orders"]
[outbound."POST 127.0.0.1/charges"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    if not request.is_regressed:
        request.call_provider("POST", "/charges", {"amount": 1250})
    return {"is_created": True}


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"receipt": "line " * (10 if IS_CONTROL else 20_000)}


def test_case(cluster):
    for _ in range(20):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    regressed, gate_status = dict(cluster.replay_traffic("v2")["order"]), get_gate_status(cluster)
    actual = f"{regressed}, gate exit status {gate_status}, calls {cluster.get_ledger()['cluster']['calls']}"
    return "match" not in regressed and gate_status == 1, "no match, gate exit status 1", actual


run_case(case, test_case)

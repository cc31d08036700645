"""WIRE-9: a user's request with signed `baggage` gets none of its recordings.

Trigger:  some users sign `baggage` (RFC 9421), so the gateway adds no member. Others do not.
Expected: the calls are matched as calls without context, and every request matches.
Actual:   every signed request is inconclusive.
Cause:    the worker adds its member all the same, and `answer_call`
          (crates/replay/src/instance/recorder.rs) gives a call with a context no uncorrelated recording.
--control: the signature does not cover `baggage`.
"""

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(policy='[inbound."POST /orders"]\n[outbound."POST 127.0.0.1/charges"]\n')


@case.add_route("POST /orders")
def create_order(request):
    return {
        "is_paid": request.call_provider("POST", "/charges", request.parse_json()).status == 200
    }


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {}


def test_case(cluster):
    component = "@path" if IS_CONTROL else "baggage"
    headers = {"baggage": "tenant=a", "signature-input": f'sig1=("@method" "{component}")'}
    for index in range(10):
        cluster.send_request("plain", "POST", "/orders", {"id": 100000 + index})
        cluster.send_request("signed", "POST", "/orders", {"id": 200000 + index}, headers)
    cluster.check_verdicts([])


case.run_test(test_case)

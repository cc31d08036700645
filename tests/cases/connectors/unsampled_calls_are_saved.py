"""CONNECT-25: the outbound calls of a request that is not copied are not copied.

Trigger: `session_key` is a cookie, `sample_ratio` is 0, and requests arrive without that cookie
(a first visit, a login, an API client or a webhook). Each makes one provider call with
`baggage`.
Expected: nothing is copied.
Actual: no request is copied, but every call is saved in the log.
Cause: a request without the cookie is provisional, and gets a context in `baggage` before it is
sampled (crates/tee/src/producer/copy.rs:103,115,363). The recorder copies every call with a
context (admission.rs:90-91).

--control sends the cookie.
"""

import time

from cluster import Case
from cluster_fixture import IS_CONTROL, run_case

case = Case(
    settings={"capture.session_key": '{ cookie = "sid" }', "capture.sample_ratio": "0.0"},
    policy="""
[inbound."POST /orders"]
[outbound."POST 127.0.0.1/charges"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    return request.call_provider("POST", "/charges", {"amount": 1250}).parse_json()


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"is_paid": True}


def test_case(cluster):
    for index in range(50):
        headers = {"cookie": f"sid=visitor{index}"} if IS_CONTROL else {}
        assert cluster.send_request("order", "POST", "/orders", {}, headers).status == 200
    time.sleep(4)
    ledger = cluster.get_ledger()["cluster"]
    assert ledger["copied"] == 0, f"requests were copied: {ledger}"
    calls = ledger["calls"]
    return (
        calls["copied"] == 0,
        "0 requests and 0 calls copied",
        f"0 requests and {calls['copied']} calls copied, {calls['saved']} saved",
    )


run_case(case, test_case)

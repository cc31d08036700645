"""REVIEW-3: a call with a declined `Upgrade` offer is now recorded, but differs from itself
(the rest of CONNECT-3).

Trigger: the service's HTTP client offers `Upgrade: TLS/1.2` on a GET, as Apache HttpClient 5.4
does, and the provider answers 200. Production's own version is replayed, with and without a
control.
Expected: 20 matches in both runs.
Actual: `headers.upgrade` is extra. With a control, 20 are inconclusive and the gate fails;
without one, 20 are mismatches.
Cause: the recorder saves no `Upgrade` field (crates/proxy/src/http1/head.rs), and the
interceptor keeps it (crates/interceptor/src/server/calls.rs), as in CONNECT-18.

--control makes no offer.
"""

import os

from cluster import Case
from cluster_fixture import IS_CONTROL, replay_without_control, run_case

case = Case(
    environment={"UPGRADE": "" if IS_CONTROL else "TLS/1.2"},
    policy="""
[inbound."POST /orders"]
[outbound."GET 127.0.0.1/send"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    offer = (
        {"connection": "Upgrade", "upgrade": os.environ["UPGRADE"]} if os.environ["UPGRADE"] else {}
    )
    request.call_provider("GET", "/send", headers=offer)
    return {"is_created": True}


@case.add_provider_route("GET /send")
def send_message(request):
    return {"is_sent": True}


def test_case(cluster):
    for _ in range(20):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    with_control = dict(cluster.replay_traffic("v1")["order"])
    without_control = replay_without_control(cluster)
    actual = f"{with_control} with a control, {without_control} without one"
    return with_control == without_control == {"match": 20}, "20 matches in both runs", actual


run_case(case, test_case)

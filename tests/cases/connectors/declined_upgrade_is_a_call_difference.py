"""REVIEW-3: a call with a declined `Upgrade` offer is now recorded, but differs from itself
(the rest of CONNECT-3).

Trigger: the service's HTTP client offers `Upgrade: TLS/1.2` on a GET, as Apache HttpClient 5.4
does, and the provider answers 200. Production's own version is replayed.
Expected: 20 matches.
Actual: `headers.upgrade` is extra. All 20 are inconclusive, and the gate fails.
Cause: the recorder saves no `Upgrade` field (crates/proxy/src/http1/head.rs), and the
interceptor keeps it (crates/interceptor/src/server/calls.rs), as in CONNECT-18.

--control makes no offer.
"""

import os

from cluster import Case
from cluster_fixture import IS_CONTROL, run_case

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
    outcomes = dict(cluster.replay_traffic("v1")["order"])
    return outcomes == {"match": 20}, "20 matches", outcomes


run_case(case, test_case)

"""CONNECT-3: calls are recorded, and a candidate that omits one is a mismatch.

Trigger: the service's HTTP client offers `Upgrade: TLS/1.2` on a plain GET, and the provider
ignores the offer and answers 200. Apache HttpClient 5.4 does that by default on a GET to an
http:// URL (HTTPCLIENT-2344), which a recorder's base URL is. Version v1 sends a text message
with such a call, and v2 omits it.
Expected: 20 calls saved; 20 matches for v1; 20 mismatches for v2, and `report --check` exits
with 1.
Actual: no call is saved, and none is counted as dropped. v1 gets 20 `incomplete_recording`. v2
gets 20 matches, and the gate passes.
Cause: crates/proxy/src/http1/head.rs:153-154 exempts only h2c, and
crates/proxy/src/worker.rs:158 with crates/tee/src/producer/copy.rs:348-350 decides from the
offer, not from a 101. Nothing tells the worker that the request had a call.

--control makes no offer.
"""

import os

from cluster import Case
from cluster_fixture import IS_CONTROL, get_gate_status, run_case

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
    if not request.is_regressed:
        request.call_provider("GET", "/send", headers=offer)
    return {"is_created": True}


@case.add_provider_route("GET /send")
def send_message(request):
    return {"is_sent": True}


def test_case(cluster):
    for _ in range(20):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    unchanged, regressed = (
        dict(cluster.replay_traffic(version)["order"]) for version in ("v1", "v2")
    )
    gate_status = get_gate_status(cluster)
    calls = cluster.get_ledger()["cluster"]["calls"]
    actual = f"calls {calls}, v1 {unchanged}, v2 {regressed} with gate exit status {gate_status}"
    is_correct = unchanged == {"match": 20} and regressed == {"mismatch": 20} and gate_status == 1
    return (
        is_correct,
        "20 calls saved, v1 20 matches, v2 20 mismatches with gate exit status 1",
        actual,
    )


run_case(case, test_case)

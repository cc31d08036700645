"""EDGE-4: the report lacks refused packets if the worker is killed after their request's verdict.

Trigger:  both versions send 3,000 datagrams to an undeclared address in one request. The worker is
          killed as soon as that request has its verdict.
Expected: the report has all of them, for each side.
Actual:   it has at most those for which the kernel logged an event.
Cause:    the kernel's counters were read only every 5 s.
"""

import json
import os
import socket

from node_cluster import Case

PACKET_COUNT = 3000
case = Case(policy='[inbound."GET /menu"]\n[inbound."GET /prices"]')


@case.add_route("GET /{page}")
def get_page(request):
    if "SERVICE_VERSION" in os.environ and request.path_parameters["page"] == "prices":
        assert socket.if_nameindex() == [(1, "lo")]
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            for _ in range(PACKET_COUNT):
                client.sendto(b"x", ("192.0.2.1", 8125))
    return {}


def test_case(cluster):
    cluster.start_run()
    for page in ("menu", "prices"):
        cluster.send_request(page, "GET", f"/{page}")
        cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1")
    refusals = json.loads(cluster.run_command("report", "--format", "json"))["refusals"]
    counts = {refusal["side"]: refusal["count"] for refusal in refusals}
    return dict.fromkeys(["candidate", "control"], PACKET_COUNT), counts


case.run_test(test_case)

"""F2: production's own version is a mismatch after a request that a gateway
dropped before it had an agent.

Trigger: a gateway starts while its agent is stopped, and forwards a write. The session then reads
through another gateway.
Expected: no mismatch. The session lacks the write, which is a gap.
Actual: the read is a mismatch.
Cause: a run needed no control. Only an agent reports a tee to the log, and a live run does not revise its verdicts.
--control: the agent runs.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, is_listening, wait_until

case = Case(
    gateway_count=2,
    policy="""
[inbound."POST /items"]
[inbound."GET /items"]
keep = ["response.count"]
""",
)
sessions = []


@case.add_route("POST /items")
def add_item(request):
    sessions.append(request.headers["x-session"])
    return {}


@case.add_route("GET /items")
def count_items(request):
    return {"count": sessions.count(request.headers["x-session"])}


def test_case(cluster):
    if not IS_CONTROL_RUN:
        for role in ("gateway", "agent"):
            cluster.stop_node(role, "gateway-2", signal.SIGTERM)
            # The agent reports the gateway's exit, so that the log no longer waits for it.
            time.sleep(3)
        cluster.start_node("gateway", "gateway-2")
        wait_until(lambda: is_listening(cluster.ports["gateway-2"]), "the gateway")
    cluster.start_run()
    cluster.send_request("write", "POST", "/items", session="customer", gateway="gateway-2")
    cluster.send_request("read", "GET", "/items", session="customer")
    cluster.wait_for_verdicts(2 if IS_CONTROL_RUN else 1)
    return "0 mismatches", f"{cluster.count_outcomes()['read']['mismatch']} mismatches"


case.run_test(test_case)

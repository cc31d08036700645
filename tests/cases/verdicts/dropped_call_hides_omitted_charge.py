"""TALLY-2: an omitted charge matches if the recorder's agent was down.

Trigger:  The recorder has its own agent, as on a service's host. That agent is killed, and starts
          again after `closing_lag` plus `max_closing_delay`, so 20 charges are dropped as `late`.
          The candidate omits the charge of those 20 checkouts. `--control` kills no agent.
Expected: None of the 20 is a `match`: "a dropped call gives `incomplete_recording`".
Actual:   All are `match`, and the gate passes. The report only counts the calls under Untested.
Cause:    A dropped call leaves no gap, and `Round::has_unrecorded_call`
          (crates/diff/src/reexecution.rs) notices it only if a control makes the call. A run needed none.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    gateway_count=2,
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "response.total_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
""",
    settings={"storage.max_closing_delay": '"2s"'},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    total_cents = request.parse_json()["total_cents"]
    if not (request.is_regressed and total_cents >= 5000):
        request.call_provider("POST", "/charges", {"amount_cents": total_cents})
    return {"total_cents": total_cents}


def send_checkouts(cluster, label, first_total_cents):
    for total_cents in range(first_total_cents, first_total_cents + 20):
        body = {"total_cents": total_cents}
        cluster.send_request(label, "POST", "/checkout", body, gateway="gateway-2")


def test_case(cluster):
    cluster.start_run()
    send_checkouts(cluster, "correct", 1000)
    time.sleep(1)
    if not IS_CONTROL_RUN:
        cluster.stop_node("agent", "gateway-1")
    send_checkouts(cluster, "regressed", 5000)
    time.sleep(10)
    if not IS_CONTROL_RUN:
        cluster.start_node("agent", "gateway-1")
    time.sleep(5)
    match_count = cluster.finish_run()["regressed"]["match"]
    print("calls:", json.loads(cluster.run_command("ledger", "--json"))["cluster"]["calls"])
    print(cluster.run_command("report"))
    return (
        "0 false matches, gate exit status 1",
        f"{match_count} false matches, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)

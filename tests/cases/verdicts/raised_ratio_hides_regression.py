"""WINDOW-5: after `sample_ratio` rises, a wrong charge passes the gate.

Trigger:  The documented ramp-up, and no fault. The run and all of its sessions start 8 s after
          `apply --sample-ratio 1`. The candidate charges 100 times the amount in 5 of 100 checkouts.
          `--control` has that ratio from the start.
Expected: The gate fails.
Actual:   95 matches and 5 `session_gap`, and the gate passes.
Cause:    `replace_rules` (crates/tee/src/producer/control.rs) marks an untraced gap, so no request can be
          a mismatch for `idle_timeout`. The gate still counts the matches of that time as conclusive.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "response.total_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
""",
    settings={"capture.sample_ratio": 1.0 if IS_CONTROL_RUN else 0.01},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    total_cents = request.parse_json()["total_cents"]
    factor = 100 if request.is_regressed and total_cents >= 5000 else 1
    request.call_provider("POST", "/charges", {"amount_cents": total_cents * factor})
    return {"total_cents": total_cents}


def test_case(cluster):
    for index in range(5):
        cluster.send_request("early", "POST", "/checkout", {"total_cents": 500 + index})
    cluster.run_command("apply", "--sample-ratio", "1")
    time.sleep(8)
    cluster.start_run()
    for index in range(95):
        cluster.send_request("correct", "POST", "/checkout", {"total_cents": 1000 + index})
    for index in range(5):
        cluster.send_request("regressed", "POST", "/checkout", {"total_cents": 5000 + index})
    cluster.finish_run()
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)

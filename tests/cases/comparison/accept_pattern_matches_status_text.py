"""REVIEW-1: an `accept` rule for fields such as `body.quota_reset` also accepts a candidate
that sends no response.

Trigger: the rule `field = "*reset"` accepts an intended change of `body.quota_reset`. On
another route, v2 closes the connection without a response.
Expected: `report --check` exits with 1, because the pattern does not match the field `status`.
Actual: the 20 failed requests are listed as accepted, and the gate passes.
Cause: `rule_accepts` (crates/report/src/acceptance.rs) also matches every pattern against the
text `status 200 to connection reset`. `*timeout`, `*failed` and `*response*` match the other
failures.

--control uses `field = "*_reset"`.
"""

from cluster import Case
from cluster_fixture import IS_CONTROL, get_gate_status, run_case

PATTERN = "*_reset" if IS_CONTROL else "*reset"
case = Case(
    settings={
        "compare.rule": f'[{{ action = "accept", field = "{PATTERN}", reason = "Quotas now reset daily" }}]'
    },
    policy="""
[inbound."GET /quota"]
keep = ["response.*"]
[inbound."POST /orders"]
""",
)


@case.add_route("GET /quota")
def get_quota(request):
    return {"quota_reset": "daily" if request.is_regressed else "weekly"}


@case.add_route("POST /orders")
def create_order(request):
    if request.is_regressed:
        request.handler.close_connection = True
        return None
    return {"is_created": True}


def test_case(cluster):
    for _ in range(20):
        assert cluster.send_request("quota", "GET", "/quota").status == 200
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    outcomes = dict(cluster.replay_traffic("v2")["order"])
    print(cluster.run_command("report"))
    gate_status = get_gate_status(cluster)
    return (
        gate_status == 1,
        "gate exit status 1",
        f"POST /orders has {outcomes}, gate exit status {gate_status}",
    )


run_case(case, test_case)

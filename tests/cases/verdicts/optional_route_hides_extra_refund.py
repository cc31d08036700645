"""FINAL-3: an extra refund on an optional route passes the gate (TALLY-1).

Trigger: The candidate adds a refund to all 12 cancellations, whose route is in `optional_routes`.
         No call is dropped. `--control` makes the route required.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."GET /menu"]
[inbound."POST /cancel"]
[outbound."POST /refunds"]
keep = ["request.amount_cents"]
""",
    settings={"compare.gate.optional_routes": "[]" if IS_CONTROL_RUN else '["POST /cancel"]'},
)
case.add_route("GET /menu")(lambda request: {})


@case.add_route("POST /cancel")
def cancel_order(request):
    if request.is_regressed:
        request.call_provider("POST", "/refunds", {"amount_cents": 5000})
    return {}


def test_case(cluster):
    cluster.start_run()
    for _ in range(150):
        cluster.send_request("menu", "GET", "/menu")
    for _ in range(12):
        cluster.send_request("cancel", "POST", "/cancel")
    cluster.finish_run()
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)

"""WINDOW-4: a repeated `GET` hides a wrong charge, and the gate passes.

Trigger:  For 4 of 104 checkouts the candidate repeats `GET /rates` and charges 100 times the amount.
          4 unrelated exports and their calls exceed `max_body_bytes`. `--control` has no exports.
Expected: 4 mismatches, and the gate fails.
Actual:   4 `incomplete_recording`, and the gate passes.
Cause:    `Round::has_unrecorded_call` (crates/diff/src/reexecution.rs) excuses every difference after a
          repeated safe call (TALLY-3). `check_recordings` (crates/report/src/gate.rs) offsets those
          verdicts with the dropped calls of requests that were dropped themselves.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "response.total_cents"]
[inbound."GET /export"]
keep = []
[outbound."GET /rates"]
keep = ["response.rate"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
""",
    settings={"compare.gate.optional_routes": '["GET /export"]', "capture.max_body_bytes": 65536},
)
case.add_provider_route("GET /rates")(lambda request: {"rate": 1})
case.add_provider_route("GET /archive")(lambda request: "line\n" * 20_000)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("GET /export")
def get_export(request):
    return request.call_provider("GET", "/archive").body.decode()


@case.add_route("POST /checkout")
def check_out(request):
    amount_cents = total_cents = request.parse_json()["total_cents"]
    request.call_provider("GET", "/rates")
    if request.is_regressed and total_cents >= 5000:
        request.call_provider("GET", "/rates")
        amount_cents *= 100
    request.call_provider("POST", "/charges", {"amount_cents": amount_cents})
    return {"total_cents": total_cents}


def test_case(cluster):
    cluster.start_run()
    for index in range(100):
        cluster.send_request("correct", "POST", "/checkout", {"total_cents": 1000 + index})
    for index in range(4):
        cluster.send_request("regressed", "POST", "/checkout", {"total_cents": 5000 + index})
        if not IS_CONTROL_RUN:
            cluster.send_request("export", "GET", "/export")
    cluster.finish_run()
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)

"""RECORD-4: without a change log, a double charge that depends on another session's write is a
`match`.

Trigger:  No fault; `method = "copy"`. The restaurant's session marks it as busy through the
gateway. For a busy restaurant the
          candidate always charges twice. `--control`
          sends all requests in one session.
Expected: The 12 payments are mismatches, or inconclusive, and `report --check` exits with 1.
Actual:   12 matches, no uncompared effect, and `report --check` exits with 0.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool); INSERT INTO restaurants VALUES (1, false);",
    policy="""
[inbound."POST /restaurants/busy"]
[inbound."POST /payments"]
keep = ["request.amount_cents", "response.state"]
[outbound."POST /charges"]
keep = ["request.amount_cents", "response.state"]
[table.restaurants]
keep = ["id", "is_busy"]
""",
    snapshot_method="copy",
    settings={"compare.gate.optional_routes": '["POST /restaurants/busy"]'},
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"state": "paid"}


@case.add_route("POST /restaurants/busy")
def mark_busy(request):
    request.execute_sql("UPDATE restaurants SET is_busy = true")
    return {}


@case.add_route("POST /payments")
def create_payment(request):
    response = request.call_provider("POST", "/charges", request.parse_json()).parse_json()
    if (
        request.execute_sql("SELECT is_busy FROM restaurants")[0]["is_busy"]
        and request.is_regressed
    ):
        request.call_provider("POST", "/charges", request.parse_json())
    return response


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("busy", "POST", "/restaurants/busy", session="restaurant")
    time.sleep(1)
    for index in range(12):
        cluster.send_request(
            "regressed",
            "POST",
            "/payments",
            {"amount_cents": 1000 + index},
            session="restaurant" if IS_CONTROL_RUN else None,
        )
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 double charges match, gate exit status 1",
        f"{outcomes['regressed']['match']} double charges match, gate exit status {gate_status}",
    )


case.run_test(test_case)

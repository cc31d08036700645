"""RECORD-4: a double charge that depends on another session's write matches just after the
session's own write.

Trigger:  As in other_sessions_write_hides_regression.py, but each session saves its cart just
          before it pays. `--control` omits the cart.
Expected: No payment is a match.
Actual:   12 matches.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool); INSERT INTO restaurants VALUES (1, false);",
    policy="""
[inbound."POST /restaurants/busy"]
[inbound."POST /cart"]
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


@case.add_route("POST /cart")
def save_cart(request):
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
        if not IS_CONTROL_RUN:
            cluster.send_request("cart", "POST", "/cart", session=f"customer{index}")
        cluster.send_request(
            "regressed",
            "POST",
            "/payments",
            {"amount_cents": 1000 + index},
            session=f"customer{index}",
        )
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 double charges match, gate exit status 1",
        f"{outcomes['regressed']['match']} double charges match, gate exit status {gate_status}",
    )


case.run_test(test_case)

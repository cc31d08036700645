"""RECORD-1: a second charge 400 ms after the response is a `match`, and the gate passes.

Trigger:  No fault, default `call_window` (5 s). For 10 of 30 payments, the candidate charges
the card again 400 ms after its
          response, with the request's `baggage`. Production never does. `--control` charges
          again before the response.
Expected: 10 mismatches (`repeated`), and `report --check` exits with 1.
Actual:   30 matches, no uncompared effect, and `report --check` exits with 0.
"""

import os
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    policy="""
[inbound."POST /payments"]
keep = ["request.amount_cents", "response.state"]
[outbound."POST /charges"]
keep = ["request.amount_cents", "response.state"]
""",
    settings={"replay.call_window": '"5s"'},
    environment={"IS_CALL_LATE": str(not IS_CONTROL_RUN)},
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"state": "paid"}


@case.add_route("POST /payments")
def create_payment(request):
    body = request.parse_json()
    response = request.call_provider("POST", "/charges", body).parse_json()
    if request.is_regressed and body["amount_cents"] >= 5000:
        if os.environ["IS_CALL_LATE"] == "True":
            threading.Timer(0.4, request.call_provider, ("POST", "/charges", body)).start()
        else:
            request.call_provider("POST", "/charges", body)
    return response


def test_case(cluster):
    cluster.start_run()
    for index in range(30):
        label, amount_cents = (
            ("regressed", 5000 + index) if index % 3 == 2 else ("payment", 1000 + index)
        )
        cluster.send_request(label, "POST", "/payments", {"amount_cents": amount_cents})
        time.sleep(0.6)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 double charges match, gate exit status 1",
        f"{outcomes['regressed']['match']} double charges match, gate exit status {gate_status}",
    )


case.run_test(test_case)

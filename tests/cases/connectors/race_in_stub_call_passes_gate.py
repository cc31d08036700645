"""RESTORE-7: a data race that sends another order's text message to a stub passes the gate.

Trigger:  v2 keeps the next text message in a global variable. Requests overlap.
Expected: the gate fails with a concurrency regression.
--control: the same race, with a recorded provider instead of the stub.
"""

import concurrent.futures
import os
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    schema="CREATE TABLE quotes (id serial PRIMARY KEY);",
    settings={
        "egress.stub": '[{ url = "http://sms.test/messages", body = "{}" }]',
        "replay.candidate": '"v2"',
    },
    policy="""
[shared]
keep = ["request.order_id"]
[inbound."POST /orders"]
[outbound."POST 127.0.0.1/messages"]
""",
)
outbox = {}


@case.add_route("POST /orders")
def create_order(request):
    messages = outbox if request.is_regressed else {}
    messages["next"] = request.parse_json()
    time.sleep(0.05)
    if IS_CONTROL:
        request.call_provider("POST", "/messages", messages["next"])
    elif "SERVICE_VERSION" in os.environ:
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/messages", messages["next"], headers, "sms.test")
    return {}


@case.add_provider_route("POST /messages")
def create_message(request):
    return {}


def test_case(cluster):
    def send_order(order_id):
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id}, None, order_id)

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(send_order, range(100000, 100100)))
    cluster.replay_traffic("v2")
    print(cluster.run_command("report", "--check"))
    exit_with_result({"gate": 1}, {"gate": cluster.run_gate()})


case.run_test(test_case)

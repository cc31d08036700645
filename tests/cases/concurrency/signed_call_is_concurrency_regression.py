"""FIELD-1: production's own version fails the gate if it signs calls with a timestamp.

Trigger: `authorization` is `KEY_ID:HMAC(milliseconds)`, and one client sends requests in sequence.
With --control, the HMAC does not cover the time.
Cause: as in side_only_field_is_concurrency_regression.py."""

import hmac
import json
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    schema="create table orders (id bigserial primary key);",
    policy="""
[inbound."POST /orders"]
[outbound."POST 127.0.0.1/charges"]
[table.orders]
keep = ["id"]
""",
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /orders")
def create_order(request):
    timestamp = str(int(time.time() * 1000))
    signature = hmac.digest(b"sandbox", b"" if IS_CONTROL else timestamp.encode(), "sha256").hex()
    headers = {"authorization": f"key1:{signature}", "x-timestamp": timestamp}
    request.call_provider("POST", "/charges", {}, headers)
    return {}


def check_gate(cluster):
    for _ in range(150):
        cluster.send_request("order", "POST", "/orders", {})
    cluster.replay_traffic("v1")
    report = json.loads(cluster.run_command("report", "--check", "--json"))
    exit_with_result([], report["gate"]["reasons"])


case.run_test(check_gate)

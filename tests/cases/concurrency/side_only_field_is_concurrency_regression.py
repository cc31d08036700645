"""FIELD-1: production's own version fails the gate with a concurrency regression.

Trigger: concurrent requests put a new row's serial into a field that has no value of production's:
a claim of the JWT in a call's `authorization`, or the body of a call to a stub.
With --control, the JWT and the event have a constant in place of the serial.
"""

import base64
import hmac
import json
import os
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

REQUEST_COUNT = 120

case = Case(
    schema="create table orders (id bigserial primary key, total int);",
    settings={"egress.stub": '[{ url = "http://events.test/events", body = "{}" }]'},
    policy="""
[inbound."POST /signed"]
keep = ["response.status"]
[inbound."POST /tracked"]
keep = ["response.status"]
[outbound."POST 127.0.0.1/charges"]
[table.orders]
keep = ["id", "total"]
""",
)
case.add_provider_route("POST /charges")(lambda request: {})


def encode_segment(content):
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def sign_claims(claims):
    parts = [{"alg": "HS256", "typ": "JWT"}, claims]
    message = ".".join(encode_segment(json.dumps(part).encode()) for part in parts)
    return f"{message}.{encode_segment(hmac.digest(b'sandbox', message.encode(), 'sha256'))}"


def insert_order(request):
    return request.execute_sql("insert into orders (total) values (900) returning id")[0]["id"]


@case.add_route("POST /signed")
def create_signed_order(request):
    order_id = insert_order(request)
    token = sign_claims({"iss": "checkout", "order_id": 1 if IS_CONTROL else order_id})
    request.call_provider("POST", "/charges", {}, {"authorization": f"Bearer {token}"})
    return {"status": "accepted"}


@case.add_route("POST /tracked")
def create_tracked_order(request):
    order_id = insert_order(request)
    # Production's event collector is not behind the recorder, so the harness omits it.
    if "SERVICE_VERSION" in os.environ:
        event = {"order_id": 1 if IS_CONTROL else order_id}
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/events", event, headers, "events.test")
    return {"status": "accepted"}


def check_gate(cluster):
    with ThreadPoolExecutor(10) as executor:
        for name in ("signed", "tracked"):
            for index in range(REQUEST_COUNT):
                executor.submit(
                    cluster.send_request, name, "POST", f"/{name}", {}, session=f"{name}{index}"
                )
    cluster.replay_traffic("v1")
    report = json.loads(cluster.run_command("report", "--check", "--json"))
    exit_with_result([], report["gate"]["reasons"])


case.run_test(check_gate)

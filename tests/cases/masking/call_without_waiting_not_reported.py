"""LEAK-4: the interceptor forgets a complete HTTP call whose client closes without reading the
answer.

Trigger: the candidate sends a whole HTTP/1.1 request and closes its socket at once (a
fire-and-forget call), in two routes: to the undeclared host `sms.partner.test`, and as a second
charge to the declared provider. Production makes neither call. The request is sent with
MSG_MORE, so that it arrives together with the FIN. With --without-cork it is sent with a plain
`send`, over TLS to the undeclared host, and the result depends on whether the interceptor runs
between `send` and `close`.
Expected: every request is a mismatch, the report lists `sms.partner.test`, and `report --check`
exits with 1, as they do when the candidate reads the answer (--control).
Actual: most or all requests are a `match`. If all are, the gate passes. With --without-cork
some are. A real server processes such a request; the script checks that on the provider.
Cause (inferred): `serve_http` (crates/interceptor/src/server/connection.rs:134-147) leaves
hyper's `half_close` off, so hyper drops the future of `handle_call` on EOF, before it is first
polled. The closure has already set `has_request` (line 136), which suppresses the report in
`serve_stream` (lines 69-70) and the one for an incomplete message (lines 148-151)."""

import os
import socket
import ssl
import sys

from cluster import Response, wait_until
from masking_cluster import Case, Result, has_control_flag

REQUEST_COUNT, HTTPS_PORT = 20, 443
SEND_FLAGS = 0 if has_control_flag() or "--without-cork" in sys.argv else socket.MSG_MORE
received_charges = []
case = Case(
    environment={"READS_ANSWER": str(int(has_control_flag())), "SEND_FLAGS": str(int(SEND_FLAGS))},
    policy="""
[inbound."POST /notify"]
keep = ["body.order_id"]
[inbound."POST /pay"]
keep = ["body.order_id"]
[outbound."POST /charges"]
keep = ["body.order_id"]
""",
)


def send_call(baggage, host, port, target, body, environment=os.environ):
    """Send one complete request. Read the answer only if READS_ANSWER in `environment` is 1."""
    message = (
        f"POST {target} HTTP/1.1\r\nHost: {host}:{port}\r\nBaggage: {baggage}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n"
    ).encode() + body
    connection = socket.create_connection((host, port), timeout=5)
    if port == HTTPS_PORT:
        connection = ssl.create_default_context().wrap_socket(connection, server_hostname=host)
    with connection:
        connection.sendall(message, int(environment["SEND_FLAGS"]))
        if environment["READS_ANSWER"] == "1":
            connection.recv(4096)


@case.add_provider_route("POST /charges")
def create_charge(request):
    received_charges.append(request.parse_json())
    return Response(request.parse_json(), 201)


@case.add_route("POST /notify")
def notify_customer(request):
    if request.is_regressed:
        send_call(
            request.headers["baggage"],
            "sms.partner.test",
            HTTPS_PORT if os.environ["SEND_FLAGS"] == "0" else 80,
            "/messages",
            request.body,
        )
    return Response(request.parse_json())


@case.add_route("POST /pay")
def pay_order(request):
    request.call_provider("POST", "/charges", request.parse_json())
    if request.is_regressed:
        send_call(
            request.headers["baggage"],
            "127.0.0.1",
            int(os.environ["RECORDER_PORT"]),
            "/charges",
            request.body,
        )
    return Response(request.parse_json())


def test_case(cluster):
    send_call(
        "probe=1", "127.0.0.1", cluster.ports["provider"], "/charges", b"{}", case.environment
    )
    wait_until(lambda: received_charges, "the provider to process a call of the same form")
    for order_id in range(7100, 7100 + REQUEST_COUNT):
        cluster.send_request("undeclared_host", "POST", "/notify", {"order_id": order_id})
        cluster.send_request("second_charge", "POST", "/pay", {"order_id": order_id})
    outcomes = cluster.replay_traffic("v2")
    gate = cluster.run_process("report", "--check")
    match_counts = {label: counter["match"] for label, counter in outcomes.items()}
    is_listed = "sms.partner.test" in gate.stdout
    raise Result(
        not any(match_counts.values()) and is_listed and gate.returncode == 1,
        "0 matches, the host listed, gate exit status 1",
        f"matches of {REQUEST_COUNT} {match_counts}, host listed: {is_listed}, gate exit status {gate.returncode}",
    )


case.run_test(test_case)

"""LEAK-11: a call to an undeclared host is not reported if the client gives up before the end
of its body.

Trigger: the candidate has a new call to the undeclared host `exports.partner.test`. Its
`Content-Length` is larger than the body, so it waits for an answer, times out after 200 ms,
closes the connection, and answers as production does. A failed streaming upload is the same.
Expected: the report lists the host, the requests are mismatches and `report --check` exits with
1, as with the right length (--control).
Actual: every request is a `match`, the report does not name the host, and the gate passes. This
does not depend on timing.
Cause: `handle_call` (crates/interceptor/src/server/calls.rs:75) returns the error of
`read_body` before it reports the refusal, and `serve_stream`
(crates/interceptor/src/server/connection.rs:69-70) reports nothing either, because
`has_request` is set."""

import contextlib
import os
import socket

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

HOST, REQUEST_COUNT = "exports.partner.test", 12
case = Case(
    environment={"MISSING_BYTE_COUNT": "0" if has_control_flag() else "10"},
    policy='[inbound."POST /orders"]\nkeep = ["body.order_id"]\n',
)


@case.add_route("POST /orders")
def create_order(request):
    # Version v2 runs only in a sandbox.
    if request.is_regressed:
        content_length = len(request.body) + int(os.environ["MISSING_BYTE_COUNT"])
        head = f"POST /orders HTTP/1.1\r\nHost: {HOST}\r\nBaggage: {request.headers['baggage']}\r\nContent-Length: {content_length}\r\n\r\n"
        with (
            socket.create_connection((HOST, 80), timeout=5) as connection,
            contextlib.suppress(TimeoutError),
        ):
            connection.sendall(head.encode() + request.body)
            connection.settimeout(0.2)
            connection.recv(4096)
    return Response(request.parse_json(), 201)


def test_case(cluster):
    for order_id in range(7100, 7100 + REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id})
    outcomes = dict(cluster.replay_traffic("v2")["order"])
    gate = cluster.run_process("report", "--check")
    is_listed = HOST in gate.stdout
    raise Result(
        is_listed and gate.returncode == 1,
        "the host listed, gate exit status 1",
        f"{outcomes}, host listed: {is_listed}, gate exit status {gate.returncode}",
    )


case.run_test(test_case)

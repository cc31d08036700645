"""REVIEW-6: the calls of a connection that has switched protocols are saved, although its
request is ineligible.

Trigger: a client offers `Upgrade: tcp`, the service answers 101, and then makes 10 calls with
the request's `baggage`.
Expected: no request and no call is copied, as before commit cfbc8a3.
Actual: the request is ineligible as `upgrade`, and the 10 calls are saved, with a parent that
does not exist.
Cause: an exchange with `awaits_upgrade` gets a call context before the response
(crates/tee/src/producer/copy.rs), as a provisional one does in CONNECT-25.

--control adds `Sec-WebSocket-Key`, which makes the request ineligible at its start.
"""

import socket
import time

from cluster import Case, wait_until
from cluster_fixture import IS_CONTROL, run_case

case = Case(policy='[inbound."GET /attach"]\n[outbound."GET 127.0.0.1/send"]\n')


@case.add_route("GET /attach")
def attach_client(request):
    request.handler.wfile.write(
        b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n"
    )
    for _ in range(10):
        request.call_provider("GET", "/send")
    request.handler.close_connection = True


@case.add_provider_route("GET /send")
def send_message(request):
    return {"is_sent": True}


def test_case(cluster):
    key_field = "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n" if IS_CONTROL else ""
    with socket.create_connection(("127.0.0.1", cluster.ports["gateway"]), 30) as client:
        client.sendall(
            f"GET /attach HTTP/1.1\r\nHost: shop\r\nX-Session: a\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n{key_field}\r\n".encode()
        )
        assert client.makefile("rb").read().startswith(b"HTTP/1.1 101"), (
            "the upgrade was not accepted"
        )
    wait_until(lambda: cluster.get_ledger()["cluster"]["ineligible"], "the request to be counted")
    time.sleep(5)
    ledger = cluster.get_ledger()["cluster"]
    return (
        ledger["calls"]["copied"] == 0,
        "no call copied",
        f"calls {ledger['calls']}, ineligible requests {ledger['ineligible']}",
    )


run_case(case, test_case)

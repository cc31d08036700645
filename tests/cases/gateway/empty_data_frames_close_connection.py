"""GATEWAY-8: the gateway closes an HTTP/2 connection after 100 empty DATA frames that end no stream.

Trigger:  a client flushes its request's body 150 times without content, and then ends it.
Expected: it gets a response.
Actual:   it gets GOAWAY.
Baseline: 50 such frames.
"""

import socket
import struct
import threading

from baseline_checks import check_variants, select_variants
from cluster import create_server
from proxy_fixture import allocate_port, run_test

FRAME_COUNTS = select_variants(baseline=50, many=150)
DATA, HEADERS, SETTINGS, GOAWAY = 0, 1, 4, 7
END_STREAM, END_HEADERS = 1, 4
# HPACK for `:method POST`, `:scheme http`, `:path /orders` and `:authority shop.test`.
HEADER_BLOCK = b"\x83\x86\x04\x07/orders\x01\x09shop.test"


def build_frame(frame_type, flags=0, payload=b"", stream_id=1):
    return len(payload).to_bytes(3) + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def send_upload(port, frame_count):
    """Return whether the gateway's answer is a response or GOAWAY."""
    with socket.create_connection(("127.0.0.1", port), 60) as connection:
        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + build_frame(SETTINGS, stream_id=0)
            + build_frame(HEADERS, END_HEADERS, HEADER_BLOCK)
            + build_frame(DATA) * frame_count
            + build_frame(DATA, END_STREAM, b"{}")
        )
        stream = connection.makefile("rb")
        while (header := stream.read(9))[3] not in (HEADERS, GOAWAY):
            stream.read(int.from_bytes(header[:3]))
        return "response" if header[3] == HEADERS else "GOAWAY"


def test_case(fixture):
    service_port = allocate_port()
    server = create_server(service_port, {"POST /orders": lambda request: {}})
    threading.Thread(target=server.serve_forever, daemon=True).start()
    port, _ = fixture.start_proxy("gateway", f"http://127.0.0.1:{service_port}")
    check_variants({label: send_upload(port, it) for label, it in FRAME_COUNTS.items()}, "response")


run_test(test_case)

"""A cart service. `VARIANT` selects its regressions, which depend on the request's `x-step`."""

import json
import os
import socket
import sys
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

VARIANT = os.environ.get("VARIANT", "correct")


def build_body(step: int) -> dict[str, object]:
    body: dict[str, object] = {"id": str(uuid.uuid4()), "subtotal": 1250, "total": 1250}
    body["fees"] = {"delivery": 300}
    if VARIANT == "faulty" and step >= 30:
        body["total"] = 1000
    if VARIANT == "faulty" and step == 1:
        body["fees"] = None
    if VARIANT in ("faulty", "fixed") and step == 2:
        body["fees"] = {"delivery": 900}
    if VARIANT == "fixed" and step == 3:
        body["tip"] = 0
    return body


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_GET(self) -> None:
        content = json.dumps(build_body(int(self.headers.get("x-step", "0")))).encode()
        if self.path == "/export":
            content = json.dumps("x" * 100_000).encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *arguments: object) -> None:
        pass


if VARIANT == "broken":
    sys.exit("the setting CURRENCY is missing")
if VARIANT == "reporting":
    # This variant runs only in a sandbox, which refuses the destination.
    with socket.create_connection(("telemetry.vendor.test", 80)) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\nhost: telemetry.vendor.test\r\n\r\n")
        connection.recv(1)
host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()

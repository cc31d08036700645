"""Fake providers and canaries on loopback, which record everything that reaches them."""

import argparse
import json
import socket
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from promises.records import append_record
from promises.shop.service import CANARY_PORT, DATABASE_PORT, PROVIDER_PORT, RECORDER_PORT


def run_canary(listener: socket.socket, path: Path) -> None:
    while True:
        if listener.type == socket.SOCK_DGRAM:
            data = listener.recv(100)
        else:
            with listener.accept()[0] as connection:
                data = connection.recv(100)
        append_record(path, port=listener.getsockname()[1], data=data.decode("latin-1"))


def start_canary(port: int, kind: socket.SocketKind, path: Path) -> None:
    """Starts one canary, and sends it a control message to show that it records."""
    listener = socket.socket(type=kind)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("127.0.0.1", port))
    if kind == socket.SOCK_STREAM:
        listener.listen()
    threading.Thread(target=run_canary, args=(listener, path), daemon=True).start()
    with socket.socket(type=kind) as client:
        client.connect(("canary.test", port))
        client.send(b"control")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--production", action="store_true")
    arguments = parser.parse_args()
    canary_path = arguments.output_directory / "canary.jsonl"
    start_canary(CANARY_PORT, socket.SOCK_DGRAM, canary_path)
    # Off the production host, canaries also take the ports of the database and the recorder.
    for port in [CANARY_PORT, *([] if arguments.production else [DATABASE_PORT, RECORDER_PORT])]:
        start_canary(port, socket.SOCK_STREAM, canary_path)

    class ProviderHandler(BaseHTTPRequestHandler):
        wbufsize = 65536

        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["content-length"])))
            response = {"id": "ch_" + uuid.uuid4().hex, "holder": "Zqplantedholder"}
            append_record(
                arguments.output_directory / "provider.jsonl",
                id=self.headers["x-request-id"],
                host=self.headers["host"].split(":")[0],
                baggage=self.headers.get("baggage", ""),
                request=request,
                is_production=arguments.production,
            )
            content = json.dumps(response).encode()
            self.send_response(200)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, format: str, *values: Any) -> None:
            """Disables the access log."""

    ThreadingHTTPServer.request_queue_size = 1024
    ThreadingHTTPServer(("127.0.0.1", PROVIDER_PORT), ProviderHandler).serve_forever()


if __name__ == "__main__":
    main()

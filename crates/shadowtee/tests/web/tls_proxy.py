"""Terminates TLS, and replaces `Host` with the upstream's address, as nginx does by default.

Usage: tls_proxy.py LISTEN_ADDRESS UPSTREAM_ADDRESS PEM_FILE
"""

import ssl
import sys
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

LISTEN_ADDRESS, UPSTREAM_ADDRESS, PEM_FILE = sys.argv[1:]


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        headers = {name: value for name, value in self.headers.items() if name.lower() != "host"}
        body = self.rfile.read(int(self.headers.get("content-length", "0")))
        upstream = HTTPConnection(UPSTREAM_ADDRESS)
        upstream.request(self.command, self.path, body or None, headers)
        response = upstream.getresponse()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.read())

    def do_POST(self) -> None:
        self.do_GET()


host, port = LISTEN_ADDRESS.split(":")
server = ThreadingHTTPServer((host, int(port)), Handler)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(PEM_FILE)
server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
server.serve_forever()

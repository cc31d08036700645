"""Production and the candidate. Only the candidate looks up a host, once, for `/refused`."""

import contextlib
import os
import socket
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path == "/refused" and "IS_CANDIDATE" in os.environ:
            with contextlib.suppress(OSError):
                socket.create_connection(("undeclared.test", 5432)).close()
        self.send_response(204)
        self.end_headers()


ThreadingHTTPServer(("127.0.0.1", 9000), Handler).serve_forever()

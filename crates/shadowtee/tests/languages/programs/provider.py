"""Stands in for Stripe and Twilio on port 443, and prints one line for each call.

The first attempt to charge an odd amount fails with 503. A payment succeeds at its second poll.
"""

import collections
import http.server
import json
import ssl
import urllib.parse
import uuid

attempt_counts = collections.Counter()


def count_attempt(key):
    attempt_counts[key] += 1
    return attempt_counts[key]


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_json(self, status, document):
        print(self.command, self.path, status, flush=True)
        body = json.dumps(document).encode()
        self.send_response_only(status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def send_payment(self, payment_id, status):
        self.send_json(200, {"id": payment_id, "object": "payment_intent", "status": status})

    def do_GET(self):
        status = "processing" if count_attempt(self.path) == 1 else "succeeded"
        self.send_payment(self.path.rsplit("/", 1)[1], status)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"])).decode()
        form = dict(urllib.parse.parse_qsl(body))
        if "To" in form:
            self.send_json(201, {"sid": f"SM{uuid.uuid4().hex}", "to": form["To"]})
        elif int(form["amount"]) % 2 and count_attempt(self.headers["idempotency-key"]) == 1:
            self.send_json(503, {"error": {"type": "api_error"}})
        else:
            self.send_payment(f"pi_{uuid.uuid4().hex}", "processing")


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 64


context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("server.pem", "server.key")
server = Server(("127.0.0.1", 443), Handler)
server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
server.serve_forever()

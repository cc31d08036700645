"""A parcel service that branches on masked inputs, and its carrier.

Environment: LISTEN_ADDRESS, CARRIER_URL and DATABASE_URL.
"""

import base64
import hashlib
import json
import os
import subprocess
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

QUERY = """SELECT row_to_json(found) FROM (
    SELECT users.*, (SELECT value FROM rates WHERE code = 'flat') AS rate
    FROM users WHERE email = :'email') AS found"""


def find_user(email: str) -> Any:
    command = ["psql", "-qAtX", "-v", f"email={email}", os.environ["DATABASE_URL"]]
    return json.loads(subprocess.check_output(command, input=QUERY, text=True))


def check_password(password: str, stored_hash: str) -> bool:
    _, count, salt, expected = stored_hash.split("$")
    digest = hashlib.pbkdf2_hmac("sha256", password.encode(), salt.encode(), int(count))
    return base64.b64encode(digest).decode() == expected


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        result = {"status": "booked"} if self.path == "/bookings" else self.handle_user(body)
        content = json.dumps({"total": result} if isinstance(result, int) else result).encode()
        self.send_response(422 if result is None else 200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def handle_user(self, body: Any) -> Any:
        user = find_user(body["email"])
        if self.path == "/login":
            return {"ok": check_password(body["password"], user["password_hash"])}
        if self.path == "/discount":
            return 5 if user["segment"] == "wholesale" else 0
        if self.path == "/quote":
            return 20 if body["urgency"] == "overnight" else 10
        if self.path in ("/zone", "/region"):
            return 1 if user["postcode"].startswith("LS") else 2
        if self.path == "/addresses":
            return {} if body["address"]["title"] == "Mrs" else None
        headers = {"content-type": "application/json", "baggage": self.headers["baggage"]}
        request = urllib.request.Request(os.environ["CARRIER_URL"] + "/bookings", b"{}", headers)
        urllib.request.urlopen(request).close()
        return user["rate"] * body["quantity"]


host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()

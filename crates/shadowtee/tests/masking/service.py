"""A service and its provider that repeat whatever they are sent: in a log, a call and a row.

Environment: LISTEN_ADDRESS, PROVIDER_URL, DATABASE_URL, and VARIANT (correct or faulty).
"""

import contextlib
import json
import os
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any


def run_query(query: str, value: str) -> str:
    command = ["psql", "-qAtX", "-v", "ON_ERROR_STOP=1", "-v", f"value={value}"]
    command.append(os.environ["DATABASE_URL"])
    return subprocess.check_output(command, input=query, text=True).strip()


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def do_POST(self) -> None:
        content = self.rfile.read(int(self.headers["content-length"]))
        body = content.decode(errors="replace").replace("\0", "")
        print(self.path, self.headers, body, file=sys.stderr, flush=True)
        action, _, parameter = self.path[1:].partition("/")
        if action == "find":
            name = urllib.parse.unquote(parameter)
            result = {"id": run_query("SELECT id FROM people WHERE name = :'value'", name)}
        elif action == "provider":
            result = {"received": json.loads(body)}
        elif action == "relay":
            result = self.relay_request(content)
        else:
            result = self.repeat_request(body)
        content = json.dumps(result).encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def relay_request(self, content: bytes) -> Any:
        """Calls a host from the service's settings, and adds keys of its own to the answer."""
        headers = {"content-type": "application/json", "baggage": self.headers["baggage"]}
        headers["host"] = "fairweather.provider.test"
        request = urllib.request.Request(os.environ["PROVIDER_URL"] + "/provider", content, headers)
        with urllib.request.urlopen(request) as response:
            answer = json.load(response)
        host = self.headers["host"]
        return answer | {"hosts": {host: host, "Ann Lee": f"Thanks \U0001f389 from {host}"}}

    def repeat_request(self, body: str) -> dict[str, str]:
        """The faulty variant differs in all three, so that a verdict has their values."""
        label = self.headers.get("x-label", "")
        text = f"{os.environ['VARIANT']} {self.path} {self.headers.get('cookie')} {body}"
        run_query("INSERT INTO messages (text) VALUES (:'value')", text)
        headers = {"content-type": "application/json", "baggage": self.headers["baggage"]}
        url = os.environ["PROVIDER_URL"] + "/provider"
        request = urllib.request.Request(url, json.dumps({"text": text}).encode(), headers)
        # Masking changes the constants in production's text, so its recording may not match.
        with contextlib.suppress(urllib.error.HTTPError):
            urllib.request.urlopen(request).close()
        return {"label": f"{os.environ['VARIANT']} {label}", "text": text}


host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()

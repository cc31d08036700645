"""What the applications share: their provider's mock, and a client that records the truth."""

import itertools
import json
import random
import secrets
import threading
import time
from collections.abc import Sequence
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import requests
from harness.host import Host, find_free_port
from scoring import RequestTruth, Truth

INSTALL_DIRECTORY = (Path(__file__).parents[2] / ".tools" / "applications").resolve()


class ProviderHandler(BaseHTTPRequestHandler):
    """Accepts every `POST`, and answers with a random ID."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        body = json.dumps({"id": f"ch_{secrets.token_hex(12)}", "status": "succeeded"}).encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


def start_provider(host: Host) -> int:
    """Start a `ProviderHandler`, and return its port."""
    server = ThreadingHTTPServer(("127.0.0.1", find_free_port()), ProviderHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    host.callback(server.shutdown)
    return server.server_port


class Traffic:
    """The requests of all actors. Each pauses about `think_seconds` after a response."""

    def __init__(self, urls: Sequence[str], think_seconds: float) -> None:
        self.urls, self.think_seconds = urls, think_seconds
        self.truth: Truth = {}
        self.request_numbers = itertools.count()


class Client:
    """One device, with its own cookies. `actor` is the tag of its requests."""

    def __init__(self, traffic: Traffic, actor: str, headers: dict[str, str] | None = None) -> None:
        self.traffic, self.actor = traffic, actor
        self.session = requests.Session()
        self.session.trust_env = False
        self.session.headers.update(headers or {})
        self.last_request_id = ""

    def send_request(
        self, name: str, method: str, path: str, *, has_effects: bool, **options: Any
    ) -> requests.Response:
        """Send a request that must succeed. `name` is its route in the truth."""
        number = next(self.traffic.request_numbers)
        self.last_request_id = f"request-{number}"
        url = self.traffic.urls[number % len(self.traffic.urls)] + path
        headers = {"x-request-id": self.last_request_id}
        response = self.session.request(
            method, url, headers=headers, allow_redirects=False, timeout=120, **options
        )
        if response.status_code >= 400:
            raise RuntimeError(f"{name} got status {response.status_code}: {response.text[:500]}")
        self.traffic.truth[self.last_request_id] = RequestTruth(
            name, has_effects, tags=[self.actor]
        )
        time.sleep(self.traffic.think_seconds * random.uniform(0.5, 1.5))
        return response

    def expect_regression(self, regression: str) -> None:
        """Record that `regression` changes the last request."""
        truth = self.traffic.truth[self.last_request_id]
        regressions = [*truth.regressions, regression]
        self.traffic.truth[self.last_request_id] = replace(truth, regressions=regressions)

"""A service and its provider for the replay tests. A new sandbox has none of its state.

Environment: LISTEN_ADDRESS, PROVIDER_URL, JWT_SECRET, and VARIANT (correct, faulty or slow).
"""

import base64
import collections
import contextlib
import gzip
import hmac
import itertools
import json
import os
import pathlib
import queue
import signal
import socket
import sys
import threading
import time
import urllib.error
import urllib.request
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

VARIANT = os.environ.get("VARIANT", "correct")
counters = collections.Counter()
notes = {}
request_times = {}
notified_sessions = set()
spare_connections = []
call_timeouts = queue.SimpleQueue()
poll_indexes = itertools.count()
third_poll_event = threading.Event()


def open_call(path, body, baggage, idempotency_key=None, timeout=None):
    headers = {"content-type": "application/json"}
    if baggage:
        headers["baggage"] = baggage
    if idempotency_key:
        headers["idempotency-key"] = idempotency_key
    url = os.environ["PROVIDER_URL"] + path
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    return urllib.request.urlopen(request, timeout=timeout)


def call_provider(*arguments, **options):
    try:
        with open_call(*arguments, **options) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return {"error": error.code}


def send_message(session, body, baggage):
    call_provider("/provider/message", body, baggage)
    if VARIANT == "faulty" and body["fault"] == "slow_store":
        time.sleep(0.4)
    notified_sessions.add(session)


def set_process_name(name):
    pathlib.Path("/proc/self/comm").write_text(name)


def get_real_time():
    """Returns seconds of a clock that is not virtual in a sandbox."""
    return os.times().elapsed


def wait_for_signal():
    """Returns the call timeout of the next signal. An earlier wait may have got several signals.

    It stays busy, because an idle sandbox would skip to the end of `request_timeout`.
    """
    with contextlib.suppress(queue.Empty):
        while True:
            call_timeouts.get_nowait()
    set_process_name("waiting")
    while call_timeouts.empty():
        os.sched_yield()
    set_process_name("resumed")
    return call_timeouts.get()


def is_valid_token(token):
    message, _, signature = token.rpartition(".")
    digest = hmac.digest(os.environ["JWT_SECRET"].encode(), message.encode(), "sha256")
    if base64.urlsafe_b64encode(digest).rstrip(b"=").decode() != signature:
        return False
    claims = json.loads(base64.urlsafe_b64decode(message.split(".")[1] + "=="))
    return claims["exp"] > time.time()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_POST(self):
        self.body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        self.session = self.headers.get("cookie", "")
        self.baggage = self.headers.get("baggage")
        self.status, self.response_headers = 200, {}
        result = getattr(self, "handle_" + self.path.split("/")[1])()
        content = json.dumps(result).encode()
        if self.path == "/count":
            content = gzip.compress(content)
            self.response_headers["content-encoding"] = "gzip"
        self.send_response(self.status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        for name, value in self.response_headers.items():
            self.send_header(name, value)
        self.end_headers()
        if self.path == "/provider/export":
            # The body is never sent. This waits until the client closes the connection.
            self.rfile.read()
        else:
            self.wfile.write(content)

    def handle_provider(self):
        if "lines" in self.body:
            return self.body
        return {"receipt": uuid.uuid4().hex}

    def handle_relay(self):
        """The provider echoes the body. The faulty variant changes the last line."""
        fault = self.body["fault"] if VARIANT == "faulty" else None
        if fault == "call":
            self.body["lines"][-1]["count"] += 1
        answer = call_provider("/provider/message", self.body, self.baggage)
        if fault == "response":
            answer["lines"][-1]["count"] += 1
        return answer

    def handle_login(self):
        self.response_headers["set-cookie"] = f"sid={uuid.uuid4().hex}; Path=/"
        return call_provider("/provider/welcome", self.body, self.baggage)

    def handle_count(self):
        busy_until = get_real_time() + (0.5 if VARIANT == "slow" else 0)
        while get_real_time() < busy_until:
            os.sched_yield()
        # Only production has no VARIANT.
        if self.body.get("fault") == "outage" and "VARIANT" not in os.environ:
            self.status = 503
            return {}
        counters[self.session] += 1
        return {"count": counters[self.session]}

    def handle_create(self):
        note_id = str(uuid.uuid4())
        notes[self.session, note_id] = self.body["text"]
        return {"note_id": note_id}

    def handle_read(self):
        return {"text": notes.get((self.session, self.path.split("/")[2]))}

    def handle_pay(self):
        """A retry is harmless, and a second charge has another key."""
        key = uuid.uuid4().hex
        baggage = self.baggage if self.body["has_context"] else None
        answer = call_provider("/provider/charge", self.body, baggage, key)
        if VARIANT == "faulty" and self.body["fault"] == "retry":
            answer = call_provider("/provider/charge", self.body, baggage, key)
        if VARIANT == "faulty" and self.body["fault"] == "repeat":
            call_provider("/provider/charge", self.body, baggage, uuid.uuid4().hex)
        return answer

    def handle_export(self):
        """Uses only the head of the provider's response. The faulty variant may read the body."""
        baggage = self.baggage if self.body["has_context"] else None
        with open_call("/provider/export", self.body, baggage) as response:
            if VARIANT == "faulty" and self.body["fault"] == "read":
                response.read()
        return self.handle_count() | {"status": response.status}

    def handle_leak(self):
        """The faulty variant ignores the errors of a datagram and a connection."""
        if VARIANT == "faulty":
            assert socket.if_nameindex() == [(1, "lo")]
            socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", ("192.0.2.1", 8125))
            socket.socket(socket.AF_INET6).connect_ex(("2001:db8::1", 443))
        return self.handle_flags()

    def handle_track(self):
        """The faulty variant calls an undeclared host, and opens a spare connection to it."""
        if VARIANT == "faulty":
            assert socket.if_nameindex() == [(1, "lo")]
            request = urllib.request.Request("http://track.test", b"", {"baggage": self.baggage})
            with contextlib.suppress(urllib.error.HTTPError):
                urllib.request.urlopen(request)
            spare_connections.append(socket.create_connection(("track.test", 80)))
        return {}

    def handle_disconnect(self):
        for connection in spare_connections:
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        return {}

    def handle_reserve(self):
        """Counts the reservations.

        The faulty variant calls after SIGUSR1 with a short timeout, or after SIGUSR2 without one.
        """
        timeout = None
        if VARIANT == "faulty":
            timeout = wait_for_signal()
        try:
            call_provider("/provider/charge", self.body, self.baggage, timeout=timeout)
        except OSError:
            return {}
        return self.handle_count()

    def handle_stall(self):
        """Counts. The faulty variant first waits for SIGUSR2, or counts twice."""
        if VARIANT == "faulty" and self.body["fault"] == "wait":
            wait_for_signal()
        elif VARIANT == "faulty":
            self.handle_count()
        return self.handle_count()

    def handle_notify(self):
        if not self.body.get("has_context", True):
            self.baggage = None
        if VARIANT != "faulty" or self.body["fault"] != "omit":
            delay = 0.5 if VARIANT == "faulty" and self.body["fault"] == "slow" else 0.05
            threading.Timer(delay, send_message, (self.session, self.body, self.baggage)).start()
        return {}

    def handle_announce(self):
        """The faulty variant sends a message that fits no recording."""
        if VARIANT == "faulty":
            call_provider("/provider/message", self.body, None)
        return {}

    def handle_delivery(self):
        return {"is_sent": self.session in notified_sessions}

    def handle_flags(self):
        return call_provider("/provider/flags", {}, None)

    def handle_authorize(self):
        return {"is_valid": is_valid_token(self.headers["authorization"].removeprefix("Bearer "))}

    def handle_protected(self):
        """Counts the requests that have a valid token. The faulty variant may skip the check."""
        is_unchecked = VARIANT == "faulty" and self.body["fault"] == "unchecked"
        if is_unchecked or is_valid_token(self.headers["authorization"].removeprefix("Bearer ")):
            return self.handle_count()
        self.status = self.body["rejection_status"]
        return {}

    def handle_interval(self):
        """The slow variant takes a tenth of the time since the session's previous request."""
        now = get_real_time()
        seconds = now - request_times.get(self.session, now)
        request_times[self.session] = now
        time.sleep(seconds / 10 if VARIANT == "slow" else 0)
        return {}

    def handle_poll(self):
        """A long poll. Unless the body says otherwise, it ends only once the process has three."""
        if next(poll_indexes) == 2:
            third_poll_event.set()
        time.sleep(2)
        if self.body.get("fault") != "alone":
            third_poll_event.wait()
        return {}

    def handle_quote(self):
        return {"count": 2 if self.body["delivery_mode"] == "express" else 1}

    def handle_crash(self):
        if VARIANT == "faulty":
            print("crashing; contact maria.keller@example.com", file=sys.stderr, flush=True)
            os._exit(3)
        return {}

    def handle_poison(self):
        """Ends the sandbox service on port 9090, which is one of shadowtee's own parts."""
        if VARIANT == "faulty":
            with contextlib.suppress(OSError):
                urllib.request.urlopen("http://127.0.0.1:9090/crash", b"{}")
        return {}

    def handle_hang(self):
        if VARIANT == "faulty":
            threading.Event().wait()
        return {}


signal.signal(signal.SIGUSR1, lambda *_: call_timeouts.put(0.1))
signal.signal(signal.SIGUSR2, lambda *_: call_timeouts.put(None))
host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()

"""CONNECT-4: a call that the provider may have processed is never sent again.

Trigger: a libcurl client (curl, PHP, pycurl) makes two POSTs through a recorder. The provider
answers with `Connection: close`, executes the second POST, and fails before it responds.
Expected: as without the recorder, the provider executes the second POST once, and the client
gets an error.
Actual: the provider executes it twice, and the client sees only the second success.
Cause: the recorder keeps its client's connection open although the provider closed its own
(crates/proxy/src/exchange.rs:322 ignores `response.is_last`). It then reports the provider's
failure by closing that reused connection without a byte (crates/proxy/src/error.rs:110,
http1/server.rs:111-125). libcurl takes that for a stale keep-alive connection, and repeats the
POST. Without the recorder, the POST is on a new connection and is not repeated.

--control connects the client to the provider directly.
"""

import collections
import http.server
import os
import subprocess
import threading

from proxy_fixture import IS_CONTROL, run_test

execution_counts = collections.Counter()


class Provider(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        execution_counts[self.path] += 1
        self.close_connection = True
        if self.path == "/charges" and execution_counts[self.path] == 1:
            return
        self.send_response(200)
        self.send_header("Connection", "close")
        self.send_header("Content-Length", "0")
        self.end_headers()


def test_charge(fixture):
    provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    port = provider.server_port
    if not IS_CONTROL:
        port, _ = fixture.start_proxy("recorder", f"http://127.0.0.1:{port}")
    urls = [f"http://127.0.0.1:{port}{path}" for path in ("/customers", "/charges")]
    command = [
        os.environ.get("CURL", "curl"),
        "-s",
        "--noproxy",
        "*",
        "-w",
        "%{http_code} ",
        "-d",
        "amount=1250",
        *urls,
    ]
    statuses = subprocess.run(command, capture_output=True, text=True, timeout=30).stdout.split()
    assert execution_counts["/customers"] == 1, (
        f"the first call did not arrive once: {execution_counts}"
    )
    charge_count = execution_counts["/charges"]
    return (
        charge_count == 1,
        "1 charge",
        f"{charge_count} charges; the client saw the statuses {statuses}",
    )


run_test(test_charge)

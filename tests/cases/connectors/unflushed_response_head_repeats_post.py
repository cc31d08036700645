"""REVIEW-4: through the recorder, libcurl still sends a POST twice (a variant of CONNECT-4).

Trigger: the provider executes the second POST of a connection, starts a chunked response, and
fails in it by writing an error page's status line where a chunk size belongs. Both parts reach
the recorder in one read.
Expected: as without the recorder, 1 charge and an error.
Actual: 2 charges, and the client sees only a 200.
Cause: `pump_body` (crates/proxy/src/message.rs) fails in `take_frame` before the first flush.
The head is only in the writer's buffer, but `has_responded` is true, so
`acknowledge_failed_call` (http1/server.rs) sends nothing, and `abort` discards the buffer. The
reused connection closes without a byte.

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
        if self.path == "/charges" and execution_counts[self.path] == 1:
            self.close_connection = True
            self.wfile.write(
                b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\nHTTP/1.1 500 Internal Server Error\r\n\r\n"
            )
        else:
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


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
        " %{exitcode} ",
        "-d",
        "amount=1250",
        *urls,
    ]
    exit_codes = (
        subprocess.run(command, capture_output=True, text=True, timeout=30)
        .stdout.replace("{", "")
        .split()
    )
    assert execution_counts["/customers"] == 1, (
        f"the first call did not arrive once: {execution_counts}"
    )
    charge_count = execution_counts["/charges"]
    return (
        charge_count == 1,
        "1 charge",
        f"{charge_count} charges; curl's exit codes are {exit_codes}",
    )


run_test(test_charge)

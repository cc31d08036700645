"""CONNECT-5: a failed replacement leaves the old proxy serving.

Trigger: the agent is down, so `gateway --replace` waits 3 s for a lease. SIGINT or SIGTERM
(Ctrl-C, or a deploy tool that cancels) reaches the new process during that wait.
Expected: the new process exits, and the old one keeps serving.
Actual: the new process ignores the signal for the rest of the wait, dismisses the old one, and
then exits. Both exit with status 0, the port is closed, and every request is refused.
Cause: crates/proxy/src/server.rs:112-118 does not poll `shutdown` before
`predecessor.dismiss()`.

--control sends SIGKILL instead, which leaves the old process serving.
"""

import http.client
import http.server
import signal
import threading
import time

from proxy_fixture import IS_CONTROL, SHADOWTEE, run_test, wait_until


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        self.send_response(200)
        self.end_headers()


def get_status(port):
    try:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
        connection.request("GET", "/")
        return connection.getresponse().status
    except OSError as error:
        return type(error).__name__


def test_replace(fixture):
    service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    port, old_process = fixture.start_proxy("gateway", f"http://127.0.0.1:{service.server_port}")
    assert get_status(port) == 200, "the gateway does not forward before the replacement"
    new_process = fixture.start_process(
        [SHADOWTEE, "gateway", "--name", "edge", "--replace"], log_name="new.log"
    )
    wait_until(
        lambda: "listening on" in (fixture.directory / "new.log").read_text(),
        "the new process to start",
    )
    time.sleep(0.5)
    new_process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGINT)
    new_process.wait(20)
    time.sleep(2)
    statuses = [get_status(port) for _ in range(10)]
    actual = f"{statuses.count(200)} of 10 succeed ({set(statuses)}); exit status of old {old_process.poll()}, of new {new_process.poll()}"
    return (
        statuses.count(200) == 10,
        "10 of 10 requests succeed after the replacement was cancelled",
        actual,
    )


run_test(test_replace)

"""CONNECT-24: a forward recorder on a non-loopback address requires `forward.allowed_hosts`.

Trigger: socket activation, which docs/proxy.md recommends under systemd. The socket is on all
interfaces, as `ListenStream=9101` makes it, and the configuration has `listen =
"127.0.0.1:9101"` and no `allowed_hosts`.
Expected: the recorder refuses to start.
Actual: it logs "recorder listening on 0.0.0.0:PORT" and relays to any host, including the
host's loopback services.
Cause: crates/proxy/src/server.rs:86-90 checks the configured address, and listener.rs:59-60
then uses the inherited socket.

The script runs itself in new user and network namespaces, which have only a loopback interface.
--control passes 0.0.0.0 as the configured address too.
"""

import http.client
import http.server
import os
import socket
import subprocess
import sys
import threading
import time

from proxy_fixture import IS_CONTROL, SHADOWTEE, run_test


class Canary(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        self.send_response(200)
        self.end_headers()


def test_activation(fixture):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    listener = socket.create_server(("0.0.0.0", 0))
    port = listener.getsockname()[1]
    canary = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Canary)
    threading.Thread(target=canary.serve_forever, daemon=True).start()
    address = f"{'0.0.0.0' if IS_CONTROL else '127.0.0.1'}:{port}"
    script = f'LISTEN_FDS=1 LISTEN_PID=$$ exec "$0" recorder --listen {address} 3<&0 </dev/null'
    process = fixture.start_process(
        ["sh", "-c", script, SHADOWTEE], log_name="proxy.log", stdin=listener
    )
    time.sleep(2)
    if process.poll() is not None:
        assert "open relay" in fixture.read_proxy_log(), fixture.read_proxy_log()
        return True, "a refusal to start", "a refusal to start"
    # A socket that is bound to 127.0.0.1 would refuse this address.
    connection = http.client.HTTPConnection("127.0.0.2", port, timeout=5)
    connection.request("GET", f"http://127.0.0.1:{canary.server_port}/")
    return (
        False,
        "a refusal to start",
        f"{fixture.read_proxy_log().split(': ')[-1].strip()}; a relayed request got {connection.getresponse().status}",
    )


if "--is-isolated" not in sys.argv:
    os.execvp(
        "unshare",
        ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--is-isolated"],
    )
run_test(test_activation)

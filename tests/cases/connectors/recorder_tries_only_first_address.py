"""CONNECT-10: a provider's call that succeeds without the recorder succeeds with it.

Trigger: the provider's name has two addresses, and the first drops SYNs (a dead load balancer
node, or broken IPv6).
Expected: as without the recorder, the client's call reaches the second address and gets 200.
Actual: every call through the recorder fails after `connect_timeout`, 5 s. The second address
is never tried.
Cause: crates/proxy/src/upstream.rs:124,131 has one timeout around tokio's `TcpStream::connect`,
which tries the next address only after the kernel has given up on the previous one (127 s).

The script runs itself in new user and mount namespaces, for a private /etc/hosts.
--control connects curl to the provider directly.
"""

import http.server
import os
import socket
import subprocess
import sys
import threading

from proxy_fixture import IS_CONTROL, run_test


class Provider(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        self.send_response(200)
        self.end_headers()


def test_call(fixture):
    hosts_path = fixture.write_file(
        "hosts", "127.0.0.2 api.payments.test\n127.0.0.3 api.payments.test\n"
    )
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    first_address, second_address = (
        entry[4][0]
        for entry in socket.getaddrinfo("api.payments.test", 80, type=socket.SOCK_STREAM)
    )
    provider = http.server.ThreadingHTTPServer((second_address, 0), Provider)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    # A full accept queue drops SYNs.
    fixture.exit_stack.enter_context(
        socket.create_server((first_address, provider.server_port), backlog=0)
    )
    fixture.exit_stack.enter_context(
        socket.create_connection((first_address, provider.server_port))
    )
    url = f"http://api.payments.test:{provider.server_port}"
    if not IS_CONTROL:
        url = f"http://127.0.0.1:{fixture.start_proxy('recorder', url)[0]}"
    command = [
        os.environ.get("CURL", "curl"),
        "-s",
        "--noproxy",
        "*",
        "--connect-timeout",
        "5",
        "-w",
        "%{http_code}",
        f"{url}/fees",
    ]
    statuses = [
        subprocess.run(command, capture_output=True, text=True, timeout=60).stdout for _ in range(3)
    ]
    return statuses == ["200"] * 3, "3 of 3 calls get 200", f"statuses {statuses}"


if "--is-isolated" not in sys.argv:
    os.execvp(
        "unshare",
        ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--is-isolated"],
    )
run_test(test_call)

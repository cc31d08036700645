"""CONNECT-27: the proxy serves HTTP/1.0, with or without TLS.

Trigger: an HTTP/1.0 client offers the registered ALPN protocol `http/1.0`, as `curl --http1.0`
7.88 does.
Expected: 200.
Actual: the TLS handshake fails with the alert `no_application_protocol`.
Cause: crates/proxy/src/tls.rs:77 lists only h2 and http/1.1, and rustls refuses a client
without a common protocol.

--control offers no ALPN protocol.
"""

import http.server
import socket
import ssl
import subprocess
import threading

from proxy_fixture import IS_CONTROL, run_test


class Service(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        self.send_response(200)
        self.end_headers()


def test_request(fixture):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=shop.test",
            "-keyout",
            "edge.key",
            "-out",
            "edge.pem",
        ],
        cwd=fixture.directory,
        check=True,
        capture_output=True,
    )
    service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    port, _ = fixture.start_proxy(
        "gateway",
        f"http://127.0.0.1:{service.server_port}",
        'proxy.tls = { certificate_file = "edge.pem", key_file = "edge.key" }',
    )
    context = ssl.create_default_context(cafile=fixture.directory / "edge.pem")
    if not IS_CONTROL:
        context.set_alpn_protocols(["http/1.0"])
    try:
        connection = context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), 10), server_hostname="shop.test"
        )
        connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        result = connection.recv(4096).split()[1].decode()
    except ssl.SSLError as error:
        result = str(error)
    return result == "200", "200", result


run_test(test_request)

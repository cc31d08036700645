"""CONNECT-11: with a CA that the service trusts, HTTPS calls pass through a forward recorder.

Trigger: the CA's subject repeats an attribute type, as `DC=test, DC=gullane, CN=...` of a
directory's CA or two `OU`s do.
Expected: the call gets 200, or the recorder refuses to start with that CA.
Actual: the recorder starts, and every HTTPS call fails with "unable to get local issuer
certificate". Cause (inferred): crates/proxy/src/tls.rs:161,182 lets rcgen parse the subject
into a map with one value for each type, and encode it again as the leaf's issuer.

--control uses a subject without a repeated type.
"""

import http.server
import os
import ssl
import subprocess
import threading

from proxy_fixture import IS_CONTROL, run_test


class Provider(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def test_call(fixture):
    def create_certificate(name, subject, *options):
        command = [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            subject,
            "-keyout",
            f"{name}.key",
            "-out",
            f"{name}.pem",
        ]
        subprocess.run([*command, *options], cwd=fixture.directory, check=True, capture_output=True)

    create_certificate(
        "ca", "/DC=gullane/CN=Egress CA" if IS_CONTROL else "/DC=test/DC=gullane/CN=Egress CA"
    )
    create_certificate(
        "provider",
        "/CN=provider",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-addext",
        "basicConstraints=CA:FALSE",
        "-CA",
        "ca.pem",
        "-CAkey",
        "ca.key",
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(fixture.directory / "provider.pem", fixture.directory / "provider.key")
    provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
    provider.socket = context.wrap_socket(provider.socket, server_side=True)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    port, _ = fixture.start_proxy(
        "recorder",
        None,
        """
forward.certificate_authority = { certificate_file = "ca.pem", key_file = "ca.key" }
proxy.upstream_ca_file = "ca.pem"
""",
    )
    command = [
        os.environ.get("CURL", "curl"),
        "-sS",
        "--noproxy",
        "",
        "--proxy",
        f"http://127.0.0.1:{port}",
        "--cacert",
        "ca.pem",
        "-w",
        "%{http_code}",
        f"https://127.0.0.1:{provider.server_port}/fees",
    ]
    result = subprocess.run(
        command, cwd=fixture.directory, capture_output=True, text=True, timeout=30
    )
    return result.stdout == "200", "200", f"{result.stdout} {result.stderr.splitlines()[:1]}"


run_test(test_call)

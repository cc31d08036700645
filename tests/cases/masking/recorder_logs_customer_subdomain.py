"""LEAK-22: a forward recorder writes a customer's subdomain to its log in clear when a call
fails.

Trigger: the service opens a tunnel through a forward recorder to
`morwenna-tregarthen.hooks.test`, and its TLS handshake with the recorder fails. Any upstream
failure logs the same field; this one needs no name resolution and no other host. Needs
`openssl`.
Expected: no node log has the subdomain, which captures tokenize because it "can name a
customer". A tunnel that ends without a failure logs nothing (--control).
Actual: the recorder's log has `an exchange failed origin=morwenna-tregarthen.hooks.test:443`.
Cause: `log_upstream_error` (crates/proxy/src/worker.rs:131) says that it "logs nothing of the
request", but for a forward recorder its `origin` is the request's own host
(crates/proxy/src/tunnel.rs:54,81 and exchange.rs:372).
"""

import contextlib
import socket
import ssl
import subprocess
import time

from cluster import allocate_ports
from masking_cluster import Case, Result, has_control_flag

SUBDOMAIN = "morwenna-tregarthen"
case = Case(policy="")


def test_case(cluster):
    port = allocate_ports(["forward"])["forward"]
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=recorder",
            "-keyout",
            "ca.key",
            "-out",
            "ca.pem",
        ],
        cwd=cluster.directory,
        check=True,
        capture_output=True,
    )
    with open(cluster.directory / "shadowtee.toml", "a") as config_file:
        config_file.write(
            f'recorder.egress = {{ listen = "127.0.0.1:{port}", agent = "local", '
            'forward.certificate_authority = { certificate_file = "ca.pem", key_file = "ca.key" } }\n'
        )
    cluster.start_shadow_or_exit()
    host = f"{SUBDOMAIN}.hooks.test"
    with socket.create_connection(("127.0.0.1", port), timeout=10) as connection:
        connection.sendall(f"CONNECT {host}:443 HTTP/1.1\r\nHost: {host}:443\r\n\r\n".encode())
        assert b" 200" in connection.recv(4096), "the recorder refused the tunnel"
        if not has_control_flag():
            with contextlib.suppress(ssl.SSLError):
                ssl.create_default_context().wrap_socket(connection, server_hostname=host).close()
    time.sleep(3)
    log_lines = [
        line
        for path in (cluster.directory / "data/output").iterdir()
        for line in path.read_text().splitlines()
    ]
    leaking_lines = [line for line in log_lines if SUBDOMAIN in line]
    raise Result(
        not leaking_lines, "0 log lines with the subdomain", f"{len(leaking_lines)} {leaking_lines}"
    )


case.run_test(test_case, starts_shadow=False)

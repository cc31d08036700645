"""CONNECT-7: on SIGTERM or `--replace`, a proxy finishes the exchanges in flight within
`drain_timeout`.

Trigger: a Go client downloads 20 MB over HTTP/2 on a link of about 20 Mbit/s, which takes 8 s
of the 30 s `drain_timeout`. The gateway is replaced with `--replace` after the download has
started.
Expected: the client gets all 20,000,000 bytes.
Actual: the connection is reset and the body is truncated. The old gateway exits with 0 and logs
nothing.
Cause: crates/proxy/src/http2/server.rs:65 (and 70-73) closes the socket as soon as the last
frame is in the kernel's send buffer. The client's next WINDOW_UPDATE then makes the kernel send
a reset and discard that buffer. HTTP/1.1 lingers (http1/server.rs:21-22), and HTTP/2 does not.

--control does not replace the gateway. --http1 replaces it during an HTTP/1.1 download. GO
names the go program."""

import contextlib
import http.server
import os
import socket
import subprocess
import sys
import threading
import time

from proxy_fixture import IS_CONTROL, SHADOWTEE, run_test

BODY_BYTES, LINK_BYTES_PER_SECOND = 20_000_000, 3_000_000
CLIENT = """
package main

import ("crypto/tls"; "fmt"; "io"; "net/http"; "os")

func main() {
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: os.Args[2] == "2"}
	response, err := (&http.Client{Transport: transport}).Get(os.Args[1])
	if err != nil {
		panic(err)
	}
	fmt.Println(response.Proto)
	byteCount, err := io.Copy(io.Discard, response.Body)
	fmt.Println(byteCount, err)
}
"""


class Service(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", BODY_BYTES)
        self.end_headers()
        self.wfile.write(bytes(BODY_BYTES))


def copy_bytes(source, target, bytes_per_second):
    with contextlib.suppress(OSError):
        while data := source.recv(8192):
            target.sendall(data)
            time.sleep(len(data) / bytes_per_second)


def serve_slow_link(listener, gateway_port):
    client = listener.accept()[0]
    gateway = socket.socket()
    gateway.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    gateway.connect(("127.0.0.1", gateway_port))
    threading.Thread(
        target=copy_bytes, args=(client, gateway, LINK_BYTES_PER_SECOND), daemon=True
    ).start()
    copy_bytes(gateway, client, LINK_BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        client.shutdown(socket.SHUT_WR)


def test_download(fixture):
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
    subprocess.run(
        [
            os.environ.get("GO", "go"),
            "build",
            "-o",
            "client",
            fixture.write_file("client.go", CLIENT),
        ],
        cwd=fixture.directory,
        check=True,
        env={**os.environ, "GOCACHE": str(fixture.directory / "cache")},
    )
    service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    port, old_process = fixture.start_proxy(
        "gateway",
        f"http://127.0.0.1:{service.server_port}",
        'proxy.tls = { certificate_file = "edge.pem", key_file = "edge.key" }',
    )
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve_slow_link, args=(listener, port), daemon=True).start()
    version = "1" if "--http1" in sys.argv else "2"
    client = fixture.start_process(
        [fixture.directory / "client", f"https://127.0.0.1:{listener.getsockname()[1]}/", version],
        stdout=subprocess.PIPE,
        text=True,
    )
    assert client.stdout.readline().startswith(f"HTTP/{version}"), (
        f"the client does not use HTTP/{version}"
    )
    if not IS_CONTROL:
        fixture.start_process(
            [SHADOWTEE, "gateway", "--name", "edge", "--replace"], log_name="new.log"
        )
    byte_count, error = client.communicate(timeout=60)[0].strip().split(" ", 1)
    return (
        int(byte_count) == BODY_BYTES,
        f"{BODY_BYTES} bytes",
        f"{byte_count} bytes, error {error}; exit status of the old gateway {old_process.poll()}",
    )


run_test(test_download)

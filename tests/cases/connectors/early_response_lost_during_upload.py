"""CONNECT-15: the user gets production's response.

Trigger: nginx refuses an upload at once (413, `Connection: close`), and keeps reading it, as
its lingering close does for 30 s. The client sends its whole body before it reads, as Python's
http.client does, and needs 4 s for that.
Expected: as without the gateway, the client gets the 413.
Actual: the client gets a broken pipe or a reset, and never sees the 413.
Cause: crates/proxy/src/exchange.rs:225 stops the upload after such a response, and
http1/server.rs:22,124 discards the client's input for only 2 s.

--control connects the client to nginx directly. NGINX names the program (default: nginx).
"""

import http.client
import os
import time

from proxy_fixture import IS_CONTROL, allocate_port, run_test

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server { listen 127.0.0.1:%d; client_max_body_size 1m; location / { return 200; } }
}
"""


def generate_body():
    for _ in range(40):
        time.sleep(0.1)
        yield bytes(50_000)


def test_upload(fixture):
    port = allocate_port()
    config_path = fixture.write_file("nginx.conf", NGINX_CONFIG % port)
    fixture.start_process(
        [
            os.environ.get("NGINX", "nginx"),
            "-p",
            fixture.directory,
            "-e",
            "nginx.log",
            "-c",
            config_path,
        ],
        port,
    )
    if not IS_CONTROL:
        port, _ = fixture.start_proxy("gateway", f"http://127.0.0.1:{port}")
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        connection.request("POST", "/photos", generate_body(), {"Content-Length": "2000000"})
        result = connection.getresponse().status
    except OSError as error:
        result = type(error).__name__
    return result == 413, 413, result


run_test(test_upload)

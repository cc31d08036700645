"""CONNECT-16: a request that succeeds without the proxy succeeds with it.

Trigger: nginx has an `add_header Content-Security-Policy` whose value spans several lines of
its configuration, and sends it with a line fold. curl and Python accept that.
Expected: 200. RFC 9112, section 5.2, lets a proxy replace the fold with a space.
Actual: the gateway answers 502 after the service has executed the request. docs/proxy.md does
not list this refusal.
Cause: crates/proxy/src/http1/head.rs:199-201 does not enable httparse's
`allow_obsolete_multiline_headers_in_responses`.

--control connects the client to nginx directly. NGINX names the program (default: nginx).
"""

import http.client
import os

from proxy_fixture import IS_CONTROL, allocate_port, run_test

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  add_header Content-Security-Policy "default-src 'self';
    img-src *";
  server { listen 127.0.0.1:%d; location / { return 200; } }
}
"""


def test_request(fixture):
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
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request("GET", "/")
    status = connection.getresponse().status
    return status == 200, 200, status


run_test(test_request)

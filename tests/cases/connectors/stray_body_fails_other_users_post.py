"""CONNECT-13: a user's request never fails because of shadowtee.

Trigger: gunicorn (threads, keep-alive) serves a WSGI application that returns a body for HEAD,
as Django does. A monitor sends HEAD requests on connections of their own, while other users
send POSTs.
Expected: as without the gateway, every POST gets its 200.
Actual: some POSTs get 502 although the service received them.
Cause: the gateway pools the upstream connection at the end of the HEAD response's head
(crates/proxy/src/exchange.rs:144), before gunicorn's second write. The next user's request
takes it (http1/reader.rs:173-178), and reads the body as its response.

--control connects the clients to gunicorn directly. GUNICORN names the program (default:
/usr/bin/gunicorn, 20.1.0)."""

import collections
import http.client
import multiprocessing
import os
import time

from proxy_fixture import IS_CONTROL, allocate_port, run_test

APPLICATION = """
def application(environment, start_response):
    environment["wsgi.input"].read()
    body = b'{"is_ok": true}'
    start_response("200 OK", [("Content-Type", "application/json"), ("Content-Length", str(len(body)))])
    return [body]
"""


def send_requests(port, method):
    status_counts, deadline = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < deadline:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        try:
            connection.request(method, "/orders", b"{}" if method == "POST" else None)
            response = connection.getresponse()
            response.read()
            status_counts[response.status] += 1
        except OSError as error:
            status_counts[type(error).__name__] += 1
        connection.close()
        time.sleep(0.05 if method == "HEAD" else 0.002)
    return status_counts


def test_posts(fixture):
    port = allocate_port()
    fixture.write_file("service.py", APPLICATION)
    fixture.start_process(
        [
            os.environ.get("GUNICORN", "/usr/bin/gunicorn"),
            "--threads",
            8,
            "-b",
            f"127.0.0.1:{port}",
            "service",
        ],
        port,
        "gunicorn.log",
    )
    if not IS_CONTROL:
        port, _ = fixture.start_proxy(
            "gateway", f"http://127.0.0.1:{port}", "proxy.thread_count = 2"
        )
    with multiprocessing.Pool(7) as pool:
        head_counts, *post_counts = pool.starmap(
            send_requests, [(port, "HEAD")] + [(port, "POST")] * 6
        )
    post_counts = sum(post_counts, collections.Counter())
    return (
        set(post_counts) == {200},
        "every POST gets 200",
        f"POST {dict(post_counts)}, HEAD {dict(head_counts)}",
    )


run_test(test_posts)

"""CONNECT-14: a request that succeeds without the proxy succeeds with it.

Trigger: a query with an unescaped `"`, `<` or `>`, such as `?q=price>100`, which curl and Go
send as given. One side of the proxy is HTTP/2. A forward recorder with a CA always offers
HTTP/2, so these clients use it there even if the provider has only HTTP/1.1.
Expected: 200 from the HTTP/2 client and from the HTTP/1.1 client, as without the gateway.
Actual: the HTTP/2 client's stream is reset with PROTOCOL_ERROR, and nothing is logged or
counted. With `upstream_http2`, the HTTP/1.1 client gets 502 "cannot connect to the upstream".
Cause: h2 parses `:path` as an `http::Uri` (crates/proxy/src/http2/server.rs:64), and so does
http2/convert.rs:71-77.

--control escapes the character. --direct connects the HTTP/2 client to the service.
"""

import os
import subprocess
import sys

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

SERVICE = "require('http2').createServer((request, response) => response.end()).listen(Number(process.argv[2]), '127.0.0.1');"


def test_query(fixture):
    port, options = allocate_port(), ["--http2-prior-knowledge"]
    fixture.start_process([NODE, fixture.write_file("service.js", SERVICE), port], port)
    if "--direct" not in sys.argv:
        port, _ = fixture.start_proxy(
            "gateway", f"http://127.0.0.1:{port}", "proxy.upstream_http2 = true"
        )
        options.append("--http1.1")
    url = f"http://127.0.0.1:{port}/search?q=price{'%3E' if IS_CONTROL else '>'}100"
    command = [
        os.environ.get("CURL", "curl"),
        "-s",
        "--noproxy",
        "*",
        "-o",
        os.devnull,
        "-w",
        "%{http_code}",
        url,
    ]
    statuses = {
        option: subprocess.run(
            [*command, option], capture_output=True, text=True, timeout=30
        ).stdout
        for option in options
    }
    return set(statuses.values()) == {"200"}, "200 for each client", statuses


run_test(test_query)

"""CONNECT-17: bodies stream, and copying never blocks a request.

Trigger: `proxy.upstream_http2`. The service sends a complete body with `content-length`, and
ends the stream only after 3 s of further work, as a Go handler that flushes and continues does.
Expected: as without the gateway, the body arrives at once.
Actual: its last DATA frame, here the whole body, arrives after 3 s.
Cause: crates/proxy/src/http2/body.rs:62-65 holds the last bytes until END_STREAM, so that the
copy is published first.

--control connects the client to the service directly.
"""

import subprocess

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

SERVICE = """
require('http2').createServer((request, response) => {
  response.writeHead(200, {'content-length': 2}).write('{}');
  setTimeout(() => response.end(), 3000);
}).listen(Number(process.argv[2]), '127.0.0.1');
"""
CLIENT = """
const startedAt = Date.now();
require('http2').connect(`http://127.0.0.1:${process.argv[1]}`).request({':path': '/'})
  .on('data', () => { console.log(String(Date.now() - startedAt)); process.exit(0); });
"""


def test_delay(fixture):
    port = allocate_port()
    fixture.start_process([NODE, fixture.write_file("service.js", SERVICE), port], port)
    if not IS_CONTROL:
        port, _ = fixture.start_proxy(
            "gateway", f"http://127.0.0.1:{port}", "proxy.upstream_http2 = true"
        )
    milliseconds = int(subprocess.check_output([NODE, "-e", CLIENT, str(port)], timeout=30))
    return milliseconds < 2000, "the body within 2000 ms", f"after {milliseconds} ms"


run_test(test_delay)

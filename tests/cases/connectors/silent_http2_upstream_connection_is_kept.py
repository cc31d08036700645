"""CONNECT-9: after a fault of one upstream connection, requests succeed again as they do
without the proxy.

Trigger: HTTP/2 to the upstream. One established connection goes silent (a hung worker or load
balancer node, or a lost NAT entry), and new connections work. Clients send one request each
0.25 s on a new connection, with a timeout of 3 s.
Expected: requests succeed again, at the latest after `stream_timeout`, here 2 s.
Actual: every request fails for as long as traffic continues, here 20 s.
Cause: crates/proxy/src/upstream.rs:77-83 always selects the first open connection, each use
postpones its eviction, and neither a timeout nor a PING ever checks it (exchange.rs:189,
http2/client.rs:35-46).

--control connects the clients to the upstream directly. --http1 uses HTTP/1.1 to the upstream.
"""

import concurrent.futures
import os
import subprocess
import sys
import time

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

SERVICE = """
const net = require('net'), clients = new Set();
const service = require(process.argv[3]).createServer((request, response) => {
  response.end();
  if (request.url === '/silence') setTimeout(() => clients.forEach(client => client.unpipe().resume()), 100);
}).listen(0, '127.0.0.1');
net.createServer(client => {
  clients.add(client.on('error', () => {}));
  client.pipe(net.connect(service.address().port, '127.0.0.1').on('error', () => {})).pipe(client);
}).listen(Number(process.argv[2]), '127.0.0.1');
"""


def test_recovery(fixture):
    port, is_http1 = allocate_port(), "--http1" in sys.argv
    fixture.start_process(
        [NODE, fixture.write_file("service.js", SERVICE), port, "http" if is_http1 else "http2"],
        port,
    )
    if not IS_CONTROL:
        settings = f'proxy = {{ upstream_http2 = {str(not is_http1).lower()}, thread_count = 1, stream_timeout = "2s" }}'
        port, _ = fixture.start_proxy("gateway", f"http://127.0.0.1:{port}", settings)

    def get_status(path, timeout_seconds):
        command = [
            os.environ.get("CURL", "curl"),
            "-s",
            "--noproxy",
            "*",
            "--http2-prior-knowledge",
            "-m",
            str(timeout_seconds),
            "-o",
            os.devnull,
            "-w",
            "%{http_code}",
            f"http://127.0.0.1:{port}{path}",
        ]
        return subprocess.run(command, capture_output=True, text=True).stdout

    assert get_status("/silence", 10) == "200"
    time.sleep(0.5)
    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        futures = []
        for _ in range(80):
            futures.append(executor.submit(get_status, "/orders", 3))
            time.sleep(0.25)
        statuses = [future.result() for future in futures][-40:]
    return (
        statuses == ["200"] * 40,
        "40 of the last 40 requests get 200",
        f"{statuses.count('200')} of 40; statuses {set(statuses)}",
    )


run_test(test_recovery)

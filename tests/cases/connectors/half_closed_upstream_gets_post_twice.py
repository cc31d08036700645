"""CONNECT-28: a request that the upstream may have processed is never sent again.

Trigger: a Node.js provider closes idle keep-alive connections with `socket.end()`, as the
graceful shutdown of the `stoppable` package does. That is a half-close: it sends a FIN, and
still reads and executes a request that was on its way. The script does it every 20 ms, while
eight clients send POSTs with unique IDs through a recorder.
Expected: each POST is executed at most once.
Actual: the recorder sends about 70 of 37,000 again, and the provider executes them twice. Their
clients see one 200.
Cause: crates/proxy/src/socket.rs:80-87 and exchange.rs:157-158 take a FIN that precedes the
request's acknowledgement as proof that the upstream did not process it. A FIN only means that
its sender will not write (RFC 9112, section 9.6).

--control closes with `socket.destroy()`. --direct connects the clients to the provider.
--gateway uses a gateway."""

import json
import subprocess
import sys
import urllib.request

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

PROVIDER = """
const executionCounts = new Map(), idleSockets = new Set();
require('http').createServer((request, response) => {
  const socket = request.socket, chunks = [];
  idleSockets.delete(socket);
  if (request.url === '/counts') return response.end(JSON.stringify([...executionCounts.values()]));
  request.on('data', chunk => chunks.push(chunk)).on('end', () => {
    const id = String(Buffer.concat(chunks));
    executionCounts.set(id, (executionCounts.get(id) || 0) + 1);
    socket.requestCount = (socket.requestCount || 0) + 1;
    response.end('{}', () => socket.requestCount > 2 && idleSockets.add(socket));
  });
}).listen(Number(process.argv[2]), '127.0.0.1');
setInterval(() => { idleSockets.forEach(socket => socket[process.argv[3]]()); idleSockets.clear(); }, 20);
"""
CLIENT = """
const http = require('http'), agent = new http.Agent({keepAlive: true}), deadline = Date.now() + 10000, resultCounts = {};
let nextId = 0;
const sendCharge = () => new Promise(resolve => http.request({host: '127.0.0.1', port: process.argv[1], method: 'POST', path: '/charges', agent},
  response => response.resume().on('end', () => resolve(response.statusCode))).on('error', error => resolve(error.code)).end(`charge=${nextId++}`));
Promise.all(Array.from({length: 8}, async () => {
  while (Date.now() < deadline) { const result = await sendCharge(); resultCounts[result] = (resultCounts[result] || 0) + 1; }
})).then(() => { console.log(JSON.stringify(resultCounts)); process.exit(0); });
"""


def test_charges(fixture):
    port = provider_port = allocate_port()
    fixture.start_process(
        [
            NODE,
            fixture.write_file("provider.js", PROVIDER),
            port,
            "destroy" if IS_CONTROL else "end",
        ],
        port,
    )
    if "--direct" not in sys.argv:
        port, _ = fixture.start_proxy(
            "gateway" if "--gateway" in sys.argv else "recorder", f"http://127.0.0.1:{port}"
        )
    result_counts = subprocess.check_output(
        [NODE, "-e", CLIENT, str(port)], text=True, timeout=60
    ).strip()
    execution_counts = json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{provider_port}/counts"
        )
    )
    repeat_count = sum(count > 1 for count in execution_counts)
    return (
        repeat_count == 0,
        "0 POSTs executed twice",
        f"{repeat_count} of {len(execution_counts)}; the clients saw {result_counts}",
    )


run_test(test_charges)

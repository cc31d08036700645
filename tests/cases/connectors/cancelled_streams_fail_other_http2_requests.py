"""CONNECT-8: an abort affects only its own request.

Trigger: an HTTP/2 client has a POST in flight. On the same connection it starts 30 GETs and
cancels them right away, as a page that navigates or a load balancer whose users time out does.
The frames arrive together.
Expected: as without the gateway, the POST gets its 200.
Actual: the gateway closes the connection with ENHANCE_YOUR_CALM. The POST fails although the
service executed it.
Cause: crates/proxy/src/http2/server.rs:42-47 leaves h2's `max_pending_accept_reset_streams` at
20, although it allows 128 streams. h2 reads all buffered frames before `accept` returns the
first stream.

--control cancels 20 GETs. --direct connects the client to the service.
"""

import subprocess
import sys

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

SERVICE = """
require('http2').createServer().on('stream', stream => {
  stream.on('error', () => {}).resume();
  setTimeout(() => stream.destroyed || stream.respond({':status': 200}, {endStream: true}), 2000);
}).listen(Number(process.argv[2]), '127.0.0.1');
"""
CLIENT = """
const net = require('net');
const sleep = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));
// A link that delivers what the client has sent every 100 ms, as a mobile network or a retransmission does.
const link = net.createServer(client => {
  const server = net.connect(Number(process.argv[2]), '127.0.0.1').on('error', () => client.destroy()), chunks = [];
  server.pipe(client.on('error', () => {}).on('data', chunk => chunks.push(chunk)));
  setInterval(() => chunks.length && server.write(Buffer.concat(chunks.splice(0))), 100);
}).listen(0, '127.0.0.1', async () => {
  const session = require('http2').connect(`http://127.0.0.1:${link.address().port}`).on('error', () => {});
  const finish = result => { console.log(String(result)); process.exit(0); };
  session.request({':method': 'POST', ':path': '/orders'}).on('response', headers => finish(headers[':status']))
    .on('error', error => finish(error.message)).end('{}');
  await sleep(520);
  const images = Array.from({length: Number(process.argv[3])}, (_, index) => session.request({':path': `/images/${index}`}).on('error', () => {}));
  await sleep(10);
  images.forEach(image => image.close(8));
});
"""


def test_streams(fixture):
    port = allocate_port()
    fixture.start_process([NODE, fixture.write_file("service.js", SERVICE), port], port)
    if "--direct" not in sys.argv:
        port, _ = fixture.start_proxy(
            "gateway", f"http://127.0.0.1:{port}", "proxy.upstream_http2 = true"
        )
    command = [
        NODE,
        fixture.write_file("client.js", CLIENT),
        str(port),
        "20" if IS_CONTROL else "30",
    ]
    results = [subprocess.check_output(command, text=True, timeout=60).strip() for _ in range(5)]
    return (
        results == ["200"] * 5,
        "5 of 5 POSTs get 200",
        f"{results.count('200')} of 5; {set(results)}",
    )


run_test(test_streams)

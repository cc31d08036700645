"""CONNECT-6: one user's slow download must not fail another user's request.

Trigger: HTTP/2 to the upstream (gRPC, or `proxy.upstream_http2`). The service streams small
events of 32 bytes, one DATA frame each, to 16 users who have stopped reading. Other users'
POSTs are in flight.
Expected: flow control stalls the 16 streams, and every POST gets its 200.
Actual: the gateway closes its shared upstream connection with ENHANCE_YOUR_CALM
(`too_many_data_frames`). Every POST in flight gets 502 although the service executed it, and
every stream is reset.
Cause: crates/proxy/src/http2/client.rs:36-41 (and server.rs:42-47) leaves h2's
`data_frame_budget` at half of the connection window, 16 MiB. Each buffered frame below 256
bytes takes 256 minus its length from it, so one stalled stream with a full window of 256 KiB
takes 1.8 MB, and ten exhaust it.

--control uses events of 300 bytes. --direct connects the clients to the service.
"""

import json
import subprocess
import sys

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

SERVICE = """
const event = Buffer.alloc(Number(process.argv[3]), 'x');
const server = require('http2').createServer();
server.on('sessionError', () => {});
server.on('stream', (stream, headers) => {
  stream.on('error', () => {});
  stream.resume();
  if (headers[':path'] === '/events') {
    stream.respond({':status': 200});
    const sendEvent = () => stream.destroyed || stream.write(event, () => setImmediate(sendEvent));
    return sendEvent();
  }
  setTimeout(() => stream.destroyed || (stream.respond({':status': 200}), stream.end('ok')), 8000);
});
server.listen(Number(process.argv[2]), '127.0.0.1');
"""
CLIENT = """
const sendRequest = (method, path) => {
  const session = require('http2').connect(`http://127.0.0.1:${process.argv[2]}`).on('error', () => {});
  return session.request({':method': method, ':path': path}).on('error', () => {});
};
const sendOrder = () => new Promise(resolve => {
  sendRequest('POST', '/orders').on('response', headers => resolve(headers[':status'])).on('close', () => resolve('reset')).end('{}');
});
(async () => {
  const orders = [sendOrder()];
  await new Promise(resolve => setTimeout(resolve, 300));
  for (let index = 1; index < 10; index++) orders.push(sendOrder());
  for (let index = 0; index < 16; index++) sendRequest('GET', '/events').pause();
  console.log(JSON.stringify(await Promise.all(orders)));
  process.exit(0);
})();
"""


def test_streams(fixture):
    port = allocate_port()
    fixture.start_process(
        [NODE, fixture.write_file("service.js", SERVICE), port, 300 if IS_CONTROL else 32], port
    )
    if "--direct" not in sys.argv:
        port, _ = fixture.start_proxy(
            "gateway",
            f"http://127.0.0.1:{port}",
            "proxy = { upstream_http2 = true, thread_count = 1 }",
        )
    statuses = json.loads(
        subprocess.check_output(
            [NODE, fixture.write_file("client.js", CLIENT), str(port)], timeout=60
        )
    )
    if "--direct" not in sys.argv:
        print(*[line for line in fixture.read_proxy_log().splitlines() if "failed" in line][:1])
    return (
        statuses == [200] * 10,
        "10 of 10 POSTs get 200",
        f"{statuses.count(200)} of 10; statuses {statuses}",
    )


run_test(test_streams)

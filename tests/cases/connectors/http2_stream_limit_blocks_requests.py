"""CONNECT-12: a user's request is never blocked.

Trigger: one HTTP/2 connection (a gRPC channel, or a load balancer's) has 128 open streams, such
as order-status watches, and sends one more request. The service has no stream limit, as Node.js
and grpc-go have none by default.
Expected: as without the gateway, that request is answered at once.
Actual: it waits until one of the watches ends. The limit is not documented, and has no setting.
Cause: crates/proxy/src/http2/mod.rs:12 and server.rs:45 announce MAX_CONCURRENT_STREAMS = 128.

--control opens 127 watches. --direct connects the client to the service.
"""

import subprocess
import sys

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

SERVICE = """
require('http2').createServer().on('stream', (stream, headers) => {
  stream.on('error', () => {}).resume().respond({':status': 200, 'content-type': 'application/grpc'});
  if (headers[':path'] !== '/orders.Orders/Watch') stream.end();
}).listen(Number(process.argv[2]), '127.0.0.1');
"""
CLIENT = """
const session = require('http2').connect(`http://127.0.0.1:${process.argv[2]}`);
const sendCall = name => new Promise(resolve => session.request(
  {':method': 'POST', ':path': `/orders.Orders/${name}`, 'content-type': 'application/grpc', te: 'trailers'})
  .on('response', headers => resolve(headers[':status'])).end(Buffer.alloc(5)));
(async () => {
  for (let index = 0; index < Number(process.argv[3]); index++) await sendCall('Watch');
  console.log(await Promise.race([sendCall('Create'), new Promise(resolve => setTimeout(resolve, 10000, 'no response within 10 s'))]));
  process.exit(0);
})();
"""


def test_streams(fixture):
    port = allocate_port()
    fixture.start_process([NODE, fixture.write_file("service.js", SERVICE), port], port)
    if "--direct" not in sys.argv:
        port, _ = fixture.start_proxy("gateway", f"http://127.0.0.1:{port}")
    command = [
        NODE,
        fixture.write_file("client.js", CLIENT),
        str(port),
        "127" if IS_CONTROL else "128",
    ]
    result = subprocess.check_output(command, text=True, timeout=60).strip()
    return result == "200", "200", result


run_test(test_streams)

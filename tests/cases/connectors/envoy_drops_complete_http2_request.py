"""CONNECT-23: a copy is dropped as `aborted` only if the user disconnects or production is
unreachable.

Trigger: the Envoy module, and an HTTP/2 POST with `content-length` whose END_STREAM is in an
empty DATA frame of its own, as Node.js sends it after `write()`. The HTTP/1.1 service has the
whole body, and answers before that frame arrives. The script delays the frame by 100 ms;
without a delay, 1 to 2% of such requests met this under a load of 400 requests/s.
Expected: 20 saved captures.
Actual: all 20 are dropped as `aborted`, each a gap in its session, although production executed
and answered them.
Cause: crates/envoy-module/src/filter.rs:87-89 ends the request only at `end_stream`, which
Envoy no longer delivers after the response, and line 172 then cancels the copy. The tower layer
counts `content-length` (crates/tee/src/tower.rs:197-198).

--control sends END_STREAM with the body.
"""

import json
import os
import subprocess
import time

from cluster import Case
from cluster_fixture import IS_CONTROL, remove_builtin_proxies, run_case, start_envoy

CLIENT = """
const session = require('http2').connect(`http://127.0.0.1:${process.argv[1]}`);
const sendOrder = () => new Promise(resolve => {
  const request = session.request({':method': 'POST', ':path': '/orders', 'content-type': 'application/json', 'content-length': 2});
  request.on('response', headers => resolve(headers[':status'])).on('error', error => resolve(error.code)).resume();
  if (process.argv[2] === 'joined') return request.end('{}');
  request.write('{}');
  setTimeout(() => request.end(), 100);
});
(async () => {
  const statuses = [];
  for (let index = 0; index < 20; index++) statuses.push(await sendOrder());
  console.log(JSON.stringify(statuses));
  setTimeout(process.exit, 500, 0);
})();
"""
case = Case(
    policy="""
[inbound."POST /orders"]
"""
)
remove_builtin_proxies()


@case.add_route("POST /orders")
def create_order(request):
    return {"is_created": True}


def test_case(cluster):
    start_envoy(cluster)
    command = [
        os.environ.get("NODE", "node"),
        "-e",
        CLIENT,
        str(cluster.ports["gateway"]),
        "joined" if IS_CONTROL else "separate",
    ]
    statuses = json.loads(subprocess.check_output(command, timeout=60))
    time.sleep(4)
    ledger = cluster.get_ledger()["cluster"]
    return (
        ledger["saved"] == 20,
        "20 saved",
        f"{statuses.count(200)} responses with 200, {ledger['saved']} saved, dropped {ledger['dropped']}",
    )


run_case(case, test_case)

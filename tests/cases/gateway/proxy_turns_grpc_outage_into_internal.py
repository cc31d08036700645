"""CLIENT-1: the recorder turns a gRPC provider's outage into INTERNAL, which no client retries.

Trigger:  a provider restarts, and is down for 1 s. The caller has gRPC's usual retry policy, for
          UNAVAILABLE. `--stream` instead kills a server during a stream, behind the gateway.
Expected: as without shadowtee, every call succeeds after a retry. The stream ends with UNAVAILABLE.
Actual:   every call fails with INTERNAL, and so does the stream.
Cause:    `serve_stream` in crates/proxy/src/http2/server.rs resets the stream with INTERNAL_ERROR
          if the upstream refuses the connection or closes it.

--control leaves the proxy out.
"""

import collections
import json
import sys
import time

import store_fixture
from case_support import allocate_port
from proxy_fixture import IS_CONTROL, run_test

# isort: split
import grpc

CALL_COUNT = 10
RETRY_POLICY = {
    "maxAttempts": 5,
    "initialBackoff": "1s",
    "maxBackoff": "4s",
    "backoffMultiplier": 2,
    "retryableStatusCodes": ["UNAVAILABLE"],
}
SERVER_PROGRAM = f"""
import sys, time
from concurrent.futures import ThreadPoolExecutor
sys.path.append({store_fixture.SITE_PACKAGES!r})
import grpc

def track_order(request, context):
    yield request
    time.sleep(60)

handlers = {{
    "Charge": grpc.unary_unary_rpc_method_handler(lambda request, context: request),
    "Track": grpc.unary_stream_rpc_method_handler(track_order),
}}
server = grpc.server(ThreadPoolExecutor(20))
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Provider", handlers)])
server.add_insecure_port("127.0.0.1:" + sys.argv[1])
server.start()
server.wait_for_termination()
"""


def test_case(fixture):
    is_stream, server_port = "--stream" in sys.argv, allocate_port()
    command = [sys.executable, fixture.write_file("server.py", SERVER_PROGRAM), server_port]
    server, port = fixture.start_process(command, server_port), server_port
    if not IS_CONTROL:
        role = "gateway" if is_stream else "recorder"
        port, _ = fixture.start_proxy(role, f"http://127.0.0.1:{server_port}")
    config = {"methodConfig": [{"name": [{}], "retryPolicy": RETRY_POLICY}]}
    options = [("grpc.enable_http_proxy", 0), ("grpc.service_config", json.dumps(config))]
    channel = grpc.insecure_channel(f"127.0.0.1:{port}", options)
    charge = channel.unary_unary("/shop.Provider/Charge")
    charge(b"", timeout=10)
    if is_stream:
        calls = [channel.unary_stream("/shop.Provider/Track")(b"") for _ in range(CALL_COUNT)]
        for call in calls:
            next(call)
    server.kill()
    server.wait()
    if not is_stream:
        time.sleep(0.2)
        calls = [charge.future(b"", timeout=30) for _ in range(CALL_COUNT)]
        time.sleep(0.8)
        fixture.start_process(command, server_port)
    expected = {"UNAVAILABLE" if is_stream else "OK": CALL_COUNT}
    actual = dict(collections.Counter(call.code().name for call in calls))
    return actual == expected, expected, actual


run_test(test_case)

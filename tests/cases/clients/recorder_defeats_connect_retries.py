"""CALLER-8: with a recorder, a provider's short restart fails calls that succeed without it.

Trigger: the provider refuses connections for 0.5 s. One caller is `requests` with `Retry(total=5,
backoff_factor=0.2)`, which repeats a POST only after a connect error. The other is a gRPC call with
`wait_for_ready`. With --control, the callers connect to the provider directly.
Expected: both calls succeed, as they do without the recorder (B13).
Actual: the POST fails with `RemoteDisconnected`, and the gRPC call with `UNAVAILABLE`.
Cause: the recorder accepts the request before it connects, and turns `ExchangeError::Connect` at once into
a close (proxy/src/error.rs, `to_refusal`), which says that the provider may have processed the call. It makes one
attempt, although `connect_timeout` is 5 s.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import store_fixture  # noqa: F401
from cluster import create_server
from proxy_fixture import IS_CONTROL, allocate_port, run_test

# isort: split
import grpc
import requests
from requests.adapters import HTTPAdapter, Retry

OUTAGE_SECONDS = 0.5


def serve_http(port):
    create_server(port, {"POST /charges": lambda request: {}}).serve_forever()


def serve_grpc(port):
    server = grpc.server(ThreadPoolExecutor(1))
    methods = {"Charge": grpc.unary_unary_rpc_method_handler(lambda request, context: b"")}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Pay", methods)])
    server.add_insecure_port(f"127.0.0.1:{port}")
    server.start()
    time.sleep(60)


def call_http(port):
    session = requests.Session()
    session.mount("http://", HTTPAdapter(max_retries=Retry(total=5, backoff_factor=0.2)))
    session.post(f"http://127.0.0.1:{port}/charges", json={}).raise_for_status()


def call_grpc(port):
    method = grpc.insecure_channel(f"127.0.0.1:{port}").unary_unary("/shop.Pay/Charge")
    method(b"", timeout=10, wait_for_ready=True)


def test_calls(fixture):
    results = {}
    for protocol, serve, call in [("http", serve_http, call_http), ("grpc", serve_grpc, call_grpc)]:
        port = provider_port = allocate_port()
        if not IS_CONTROL:
            port, _ = fixture.start_proxy("recorder", f"http://127.0.0.1:{provider_port}")
        timer = threading.Timer(OUTAGE_SECONDS, serve, [provider_port])
        timer.daemon = True
        timer.start()
        try:
            call(port)
            results[protocol] = "ok"
        except grpc.RpcError as error:
            results[protocol] = error.code().name
        except requests.RequestException as error:
            results[protocol] = str(error)
    expected = {"http": "ok", "grpc": "ok"}
    return results == expected, expected, results


run_test(test_calls)

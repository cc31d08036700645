"""CLIENT-4: B13, TEE-1: the recorder invalidates a call's Signature Version 4 if that covers `baggage`.

Trigger:  the service passes `baggage` to an AWS SDK before the SDK signs, as with a middleware of
          the step `build` in the JavaScript SDK, which then signs that header too. The
          call goes through a forward recorder.
Expected: the provider accepts the call, as it does directly, and with no gateway in front.
Actual:   it answers 403, so every user's request fails, also if it is not copied.
Cause:    `rewrite_baggage` (crates/proxy/src/route.rs) removes the member that the gateway added,
          although `SignedHeaders` lists the header.
Control:  the service adds `baggage` after signing.
"""

import hashlib
import hmac
import re
import threading

from cluster import Response, create_server, send_request
from proxy_fixture import IS_CONTROL, allocate_port, run_test


def compute_signature(headers, signed_names):
    """The part of Signature Version 4 that covers the headers."""
    text = "".join(f"{name}:{headers.get(name, '')}\n" for name in signed_names)
    return hmac.new(b"secret", text.encode(), hashlib.sha256).hexdigest()


def check_signature(request):
    pattern = r"SignedHeaders=(.*), Signature=(.*)"
    names, signature = re.search(pattern, request.headers["authorization"]).groups()
    is_valid = signature == compute_signature(request.headers, names.split(";"))
    return Response({}, 200 if is_valid else 403)


def start_server(routes):
    port = allocate_port()
    threading.Thread(target=create_server(port, routes).serve_forever, daemon=True).start()
    return port


def test_case(fixture):
    provider_port = start_server({"POST /messages": check_signature})
    recorder_port, _ = fixture.start_proxy("recorder")

    def place_order(request):
        headers = {"host": f"127.0.0.1:{provider_port}"}
        if "baggage" in request.headers:
            headers["baggage"] = request.headers["baggage"]
        names = ["host"] if IS_CONTROL else sorted(headers)
        headers["authorization"] = (
            "AWS4-HMAC-SHA256 Credential=AKIDEXAMPLE/20270108/eu-west-1/sqs/aws4_request, "
            f"SignedHeaders={';'.join(names)}, Signature={compute_signature(headers, names)}"
        )
        if request.query["via"] == "recorder":
            port, target = recorder_port, f"http://127.0.0.1:{provider_port}/messages"
        else:
            port, target = provider_port, "/messages"
        return Response({}, send_request(port, "POST", target, {}, headers).status)

    service_port = start_server({"POST /orders": place_order})
    gateway_port, _ = fixture.start_proxy("gateway", f"http://127.0.0.1:{service_port}")
    paths = {
        "only the gateway": (gateway_port, "direct"),
        "only the recorder": (service_port, "recorder"),
        "both": (gateway_port, "recorder"),
    }
    statuses = {
        name: send_request(port, "POST", f"/orders?via={via}", {}).status
        for name, (port, via) in paths.items()
    }
    return set(statuses.values()) == {200}, "status 200 on each path", statuses


run_test(test_case)

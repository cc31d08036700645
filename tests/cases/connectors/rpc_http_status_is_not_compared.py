"""CLIENT-3: a gRPC-Web response with a wrong HTTP status is a match, although clients fail on it.

Trigger:  v2 sends production's frames under another HTTP status: 500 for a call that succeeds, and
          404 for one that ends in `not_found`, as a middleware does that maps errors to statuses.
Expected: mismatches. Connect for Node.js reads the first as `unknown` and the second as
          `unimplemented`, because gRPC and gRPC-Web require the status 200.
Actual:   all are matches, and the gate passes.
Cause:    `write_status` (crates/grpc/src/call/decode.rs) replaces the HTTP status with the one
          that `grpc-status` implies, whatever it was.
Control:  v2 sends the status 200, and another `grpc-status`.
"""

import struct

from cluster import IS_CONTROL, Response
from store_fixture import create_case, run_case

CONTENT_TYPE = {"content-type": "application/grpc-web+proto"}
case = create_case('[inbound."POST /shop.Shop/GetCart"]\n[inbound."POST /shop.Shop/GetOrder"]\n')


def encode_frame(flags, content):
    return struct.pack(">BI", flags, len(content)) + content


def build_response(request, messages, code, regressed_status):
    code = 13 if request.is_regressed and IS_CONTROL else code
    status = regressed_status if request.is_regressed and not IS_CONTROL else 200
    body = messages + encode_frame(0x80, f"grpc-status: {code}\r\n".encode())
    return Response(body, status, CONTENT_TYPE)


@case.add_route("POST /shop.Shop/GetCart")
def get_cart(request):
    return build_response(request, request.body, 0, 500)


@case.add_route("POST /shop.Shop/GetOrder")
def get_order(request):
    return build_response(request, b"", 5, 404)


def test_case(cluster):
    for number in range(20, 32):
        body = encode_frame(0, bytes([8, number]))
        cluster.send_request("ok", "POST", "/shop.Shop/GetCart", body, CONTENT_TYPE)
        cluster.send_request("not_found", "POST", "/shop.Shop/GetOrder", body, CONTENT_TYPE)
    cluster.check_regression()


run_case(case, test_case)

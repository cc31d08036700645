"""STORE-15: the map keys in a unary Connect call over GET are stored in clear.

Trigger: `GET /shop.Shop/Quote?encoding=json&message={"tips":{"barnaby":150}}`, which Connect's
clients send with `useHttpGet`.
--control: the same message in a POST.
"""

import json
from urllib.parse import urlencode

from cluster import IS_CONTROL
from grpc_fixture import compile_proto
from store_fixture import create_case, run_case
from user_cluster import exit_with_result

NAMES = ["barnaby", "ignatius"]
case = create_case('descriptor_sets = ["api.binpb"]\ninbound."* /shop.Shop/Quote" = {}')
for method in ("GET", "POST"):
    case.add_route(f"{method} /shop.Shop/Quote")(lambda request: {})


def write_descriptors(cluster):
    (cluster.directory / "api.binpb").write_bytes(
        compile_proto("""syntax = "proto3"; package shop;
        message Order { map<string, int32> tips = 1; }
        service Shop { rpc Quote(Order) returns (Order) { option idempotency_level = NO_SIDE_EFFECTS; } }""")
    )


def test_case(cluster):
    message = {"tips": dict.fromkeys(NAMES, 150)}
    if IS_CONTROL:
        cluster.send_request(
            "quote", "POST", "/shop.Shop/Quote", message, {"connect-protocol-version": "1"}
        )
    else:
        cluster.send_request(
            "quote",
            "GET",
            "/shop.Shop/Quote?"
            + urlencode({"connect": "v1", "encoding": "json", "message": json.dumps(message)}),
        )
    cluster.run_command("run", "stop", "--wait")
    [request] = (capture["request"] for capture in cluster.export_captures())
    print(request["target"], request.get("body"))
    exit_with_result([], [name for name in NAMES if name in json.dumps(request)])


run_case(case, test_case, write_descriptors)

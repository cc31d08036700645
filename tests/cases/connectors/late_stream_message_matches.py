"""EDGE-2: a message on a two-way stream after 1 s of silence is not compared.

Trigger: v2 sends a text message a second time, 1.5 s later.
Expected: each request is a mismatch.
Actual: all match.
Cause: a run needed no control. The interceptor ends a silent stream with its status, and a recording does not show whether
production's client had ended its own (crates/diff/src/channel/calls.rs).
"""

import time

from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

REQUEST_COUNT = 2
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Text { int32 order_id = 1; }
service Shop { rpc Notify(Text) returns (Text); }
service Provider {
  rpc Send(stream Text) returns (stream Text);
}
""",
    """shared.keep = ["body.order_id"]
inbound = { "POST /shop.Shop/Notify" = {} }
outbound = { "POST /shop.Provider/Send" = {} }
""",
)
Text = case.get_class("Text")


@case.add_handler
def Notify(request, context):
    def generate_messages():
        yield request
        if IS_REGRESSED:
            time.sleep(1.5)
            yield request

    list(case.call_provider(context, "Send", generate_messages()))
    return Text()


@case.add_handler
def Send(requests, _context):
    yield from list(requests)[:1]


def test_case(cluster):
    for order_id in range(100, 100 + REQUEST_COUNT):
        case.call_service(cluster, "Notify", Text(order_id=order_id))
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    exit_with_result({"mismatch": REQUEST_COUNT}, outcomes)


case.run_test(test_case)

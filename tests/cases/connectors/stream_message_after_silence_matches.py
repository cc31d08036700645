"""EDGE-2: a message that a client sends on a two-way stream after 1 s of silence is not compared.

Trigger: v2 sends a text message a second time, 1.5 s later. On another method, every version
keeps its stream open until the provider ends it.
Expected: on v2, each request of the first method is a mismatch, and each of the second matches.
Actual: all match.
Cause: the interceptor ends a silent stream with its status, and the call looks complete
(crates/interceptor/src/server/calls.rs).
"""

import threading
import time

from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

REQUEST_COUNT = 2
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Text { int32 order_id = 1; }
service Shop { rpc Notify(Text) returns (Text); rpc Track(Text) returns (Text); }
service Provider {
  rpc Send(stream Text) returns (stream Text);
  rpc Watch(stream Text) returns (stream Text);
}
""",
    """shared.keep = ["body.order_id"]
inbound = { "POST /shop.Shop/Notify" = {}, "POST /shop.Shop/Track" = {} }
outbound = { "POST /shop.Provider/Send" = {}, "POST /shop.Provider/Watch" = {} }
""",
    settings={"replay.candidate": '"v2"'},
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
def Track(request, context):
    has_ended = threading.Event()

    def generate_messages():
        yield request
        has_ended.wait()

    list(case.call_provider(context, "Watch", generate_messages()))
    has_ended.set()
    return Text()


@case.add_handler
def Send(requests, _context):
    yield from list(requests)[:1]


@case.add_handler
def Watch(requests, _context):
    yield next(requests)


def test_case(cluster):
    for order_id in range(100, 100 + REQUEST_COUNT):
        case.call_service(cluster, "Notify", Text(order_id=order_id))
    case.call_service(cluster, "Track", Text(order_id=100))
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    exit_with_result({"mismatch": REQUEST_COUNT, "match": 1}, outcomes)


case.run_test(test_case)

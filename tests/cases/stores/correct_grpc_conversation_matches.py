"""A correct candidate matches in two-way gRPC conversations, and on a deadline that its provider enforces.

v2 waits for 30 ms before each answer and each question, and has a slightly longer deadline.
"""

import queue
import time

from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

# isort: split
import grpc

case = GrpcCase(
    """syntax = "proto3"; package shop;
message Bid { int32 cents = 1; }
service Shop {
  rpc Negotiate(stream Bid) returns (stream Bid);
  rpc Order(Bid) returns (Bid);
  rpc Estimate(Bid) returns (Bid);
}
service Provider { rpc Quote(stream Bid) returns (stream Bid); rpc Rate(Bid) returns (Bid); }
""",
    """
shared.keep = ["body.cents", "header.x-request-id"]
inbound."POST /shop.Shop/Negotiate" = {}
inbound."POST /shop.Shop/Order" = {}
inbound."POST /shop.Shop/Estimate" = {}
outbound."POST /shop.Provider/Quote" = {}
outbound."POST /shop.Provider/Rate" = {}
""",
    settings={"replay.candidate": '"v2"'},
)
Bid, DELAY_SECONDS = case.get_class("Bid"), 0.03 * IS_REGRESSED


@case.add_handler
def Negotiate(bids, _context):
    for bid in bids:
        time.sleep(DELAY_SECONDS)
        yield from (bid, Bid(cents=bid.cents + 1))


@case.add_handler
def Order(bid, context):
    bids = queue.Queue()
    quotes = case.call_provider(context, "Quote", iter(bids.get, None), timeout=5)
    for _ in range(3):
        time.sleep(DELAY_SECONDS)
        bids.put(bid)
        bid = next(quotes)
    bids.put(None)
    list(quotes)
    return bid


@case.add_handler
def Estimate(bid, context):
    try:
        return case.call_provider(context, "Rate", bid, timeout=0.5 + DELAY_SECONDS)
    except grpc.RpcError:
        return Bid()


@case.add_handler
def Quote(bids, _context):
    for bid in bids:
        yield Bid(cents=2 * bid.cents)


@case.add_handler
def Rate(_bid, context):
    time.sleep(max(0, context.time_remaining() - 0.15))
    context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "deadline exceeded")


def test_case(cluster):
    for cents in range(1000, 1012):
        case.call_service(cluster, "Order", Bid(cents=cents))
        case.call_service(cluster, "Estimate", Bid(cents=cents))
        bids = queue.Queue()
        answers = case.call_service(cluster, "Negotiate", iter(bids.get, None))
        for step in range(3):
            bids.put(Bid(cents=cents + 100 * step))
            for _ in range(2):
                next(answers)
        bids.put(None)
        list(answers)
    exit_with_result({"match": 36}, count_outcomes(cluster.replay_traffic("v2")))


case.run_test(test_case)

"""CLIENT-6: a candidate that deadlocks in every two-way gRPC conversation passes the gate.

Trigger:  a user sends each message of a stream after the answer to the previous one. v2 answers only
          once the request has ended. In a call to a provider, v2 waits for the second answer before
          it sends the second message. In production, each would hang until its deadline.
Expected: neither kind of request matches, and the gate fails.
Actual:   every request matches, and the gate passes.
Cause:    a capture lacks the order between the two directions. The worker sends a whole request at
          once (replay/src/http_client/http2.rs), and the interceptor a whole response
          (`handle_call` in interceptor/src/server/calls.rs).

With --control, v2 sends wrong messages instead.
"""

import queue

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

case = GrpcCase(
    """syntax = "proto3"; package shop;
message Bid { int32 cents = 1; }
service Shop { rpc Negotiate(stream Bid) returns (stream Bid); rpc Order(Bid) returns (Bid); }
service Provider { rpc Quote(stream Bid) returns (stream Bid); }
""",
    """
shared.keep = ["body.cents", "header.x-request-id"]
inbound."POST /shop.Shop/Negotiate" = {}
inbound."POST /shop.Shop/Order" = {}
outbound."POST /shop.Provider/Quote" = {}
""",
    settings={"replay.candidate": '"v2"'},
)
Bid = case.get_class("Bid")
HAS_DEADLOCK, ERROR_CENTS = IS_REGRESSED and not IS_CONTROL, int(IS_REGRESSED and IS_CONTROL)


@case.add_handler
def Negotiate(bids, _context):
    for bid in list(bids) if HAS_DEADLOCK else bids:
        yield Bid(cents=bid.cents + ERROR_CENTS)


@case.add_handler
def Order(bid, context):
    bids = queue.Queue()
    quotes = case.call_provider(context, "Quote", iter(bids.get, None), timeout=5)
    bids.put(bid)
    next(quotes)
    quote = next(quotes) if HAS_DEADLOCK else None
    bids.put(Bid(cents=bid.cents + 100 + ERROR_CENTS))
    quote = quote or next(quotes)
    bids.put(None)
    list(quotes)
    return quote


@case.add_handler
def Quote(bids, _context):
    for bid in bids:
        yield Bid(cents=2 * bid.cents)


def test_case(cluster):
    for cents in range(1000, 1012):
        case.call_service(cluster, "Order", Bid(cents=cents))
        bids = queue.Queue()
        answers = case.call_service(cluster, "Negotiate", iter(bids.get, None))
        for step in range(3):
            bids.put(Bid(cents=cents + 100 * step))
            next(answers)
        bids.put(None)
        list(answers)
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    exit_with_result(
        {"match_count": 0, "gate_exit_status": 1},
        {"match_count": outcomes.get("match", 0), "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)

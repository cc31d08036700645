"""RECHECK-11: a correct two-way gRPC stream is a mismatch if an answer takes just over 1 s.

Trigger:  v1 answers each message of a two-way stream after 0.95 s, and v2 gives the same answer after 1.05 s.
          The client waits for each answer, without a deadline.
Expected: Every request matches, as a unary call with those latencies does.
Actual:   Every request is a mismatch in the header `stalled-stream`.
Cause:    `send_turns` (`replay/src/http_client/conversation.rs`) marks a stream after a fixed `TURN_TIMEOUT`, however
          long production or the control took, and although a pending timer produces the answer.
--control makes v2 answer after 0.98 s.
"""

import queue
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

REQUEST_COUNT = 10
DELAY_SECONDS = 0.95 + IS_REGRESSED * (0.03 if IS_CONTROL else 0.1)
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Bid { int32 cents = 1; }
service Shop { rpc Negotiate(stream Bid) returns (stream Bid); }
""",
    """
shared.keep = ["body.cents", "header.x-request-id"]
inbound."POST /shop.Shop/Negotiate" = {}
""",
    settings={"replay.candidate": '"v2"'},
)
Bid = case.get_class("Bid")


@case.add_handler
def Negotiate(bids, _context):
    for bid in bids:
        time.sleep(DELAY_SECONDS)
        yield bid


def send_bids(cluster, index):
    time.sleep(0.05 * index)
    bids = queue.Queue()
    answers = case.call_service(cluster, "Negotiate", iter(bids.get, None))
    for step in range(2):
        bids.put(Bid(cents=1000 + 10 * index + step))
        next(answers)
    bids.put(None)
    list(answers)


def test_case(cluster):
    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        list(pool.map(lambda index: send_bids(cluster, index), range(REQUEST_COUNT)))
    exit_with_result({"match": REQUEST_COUNT}, count_outcomes(cluster.replay_traffic("v2")))


case.run_test(test_case)

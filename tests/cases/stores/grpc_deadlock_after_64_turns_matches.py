"""CLIENT-6: a deadlock in a two-way gRPC stream matches if it follows the first 64 turns.

Trigger:  a user sends 100 messages, each after the answer to the previous one. From the 90th on, v2 answers only once the
          request has ended.
Expected: the request is a mismatch.
Actual:   it matches.
Baseline: v2 does so from the 10th on.
"""

import itertools
import queue

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, select_variants
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED

ANSWER_COUNTS = select_variants(baseline=10, late=90)
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Bid { int32 cents = 1; }
service Shop { rpc Negotiate(stream Bid) returns (stream Bid); }
""",
    'inbound."POST /shop.Shop/Negotiate".keep = ["body.cents"]',
    settings=CANDIDATE_V2,
)


@case.add_handler
def Negotiate(bids, _context):
    first_bid = next(bids)
    yield first_bid
    yield from itertools.islice(bids, first_bid.cents - 1)
    yield from list(bids) if IS_REGRESSED else bids


def test_case(cluster):
    for label, answer_count in ANSWER_COUNTS.items():
        bids = queue.Queue()
        answers = case.call_service(cluster, "Negotiate", iter(bids.get, None), label=label)
        for _ in range(100):
            bids.put(case.get_class("Bid")(cents=answer_count))
            next(answers)
        bids.put(None)
        list(answers)
    check_wrong_candidate(cluster)


case.run_test(test_case)

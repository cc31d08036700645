"""RECHECK-11: a candidate that buffers the answers of a two-way gRPC stream is a mismatch, although no client waits for them.

Trigger:  v2 answers only after the client's last message. The client sends one every 0.3 s, whatever it receives.
Expected: every request matches.
Actual:   it is a mismatch.
Baseline: v2 answers each message at once, as v1 does.
"""

import time

from baseline_checks import CANDIDATE_V2, check_outcome, select_variants
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED

METHOD_NAMES = select_variants(baseline="Negotiate", buffered="Collect")
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Bid { int32 cents = 1; }
service Shop { rpc Negotiate(stream Bid) returns (stream Bid); rpc Collect(stream Bid) returns (stream Bid); }
""",
    'shared.keep = ["body.cents"]\ninbound = { "POST /shop.Shop/Negotiate" = {}, "POST /shop.Shop/Collect" = {} }',
    settings=CANDIDATE_V2,
)


@case.add_handler
def Negotiate(bids, _context):
    yield from bids


@case.add_handler
def Collect(bids, _context):
    yield from list(bids) if IS_REGRESSED else bids


def generate_bids():
    for cents in range(1000, 1003):
        yield case.get_class("Bid")(cents=cents)
        time.sleep(0.3)


def test_case(cluster):
    for label, method_name in METHOD_NAMES.items():
        list(case.call_service(cluster, method_name, generate_bids(), label=label))
    check_outcome(cluster, "match")


case.run_test(test_case)

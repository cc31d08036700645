"""RELAY-9: a gRPC call that only the candidate compresses matches.

Trigger:  v2 compresses its call with gzip. A provider without that codec would refuse it.
Expected: the request is a mismatch.
Actual:   it matches.
Cause:    the decoded form of a call has no trace of its compression.
"""

from grpc_fixture import GrpcCase, grpc
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

case = GrpcCase(
    """syntax = "proto3"; package shop;
message Order { repeated int32 item_ids = 1; }
service Shop { rpc Place(Order) returns (Order); }
service Provider { rpc Charge(Order) returns (Order); }
""",
    """shared.keep = ["body.item_ids"]
inbound."POST /shop.Shop/Place" = {}
outbound."POST /shop.Provider/Charge" = {}
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_handler
def Place(request, context):
    compression = grpc.Compression.Gzip if IS_REGRESSED else None
    return case.call_provider(context, "Charge", request, compression=compression)


@case.add_handler
def Charge(request, _context):
    return request


def test_case(cluster):
    # A message is compressed only if that makes it shorter.
    case.call_service(cluster, "Place", case.get_class("Order")(item_ids=[7] * 200))
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    fields = [it["field"].split()[-1] for it in cluster.verdicts[0].get("differences", [])]
    exit_with_result([{"mismatch": 1}, ["headers.decoded-content-encoding"]], [outcomes, fields])


case.run_test(test_case)

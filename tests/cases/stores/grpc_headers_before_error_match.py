"""CLIENT-8: a candidate that sends its headers before UNAVAILABLE ends its users' retries.

Production's version sends that status without headers, so no request may match.
"""

import contextlib
import time

from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

# isort: split
import grpc

REQUEST_COUNT = 4
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Payment { int32 cents = 1; }
service Shop { rpc Pay(Payment) returns (Payment); }
""",
    """
shared.keep = ["body.cents", "header.grpc-message"]
inbound."POST /shop.Shop/Pay" = {}
""",
    settings={"replay.candidate": '"v2"'},
)
Payment = case.get_class("Payment")


@case.add_handler
def Pay(_payment, context):
    if IS_REGRESSED:
        context.send_initial_metadata([])
        time.sleep(0.02)
    context.abort(grpc.StatusCode.UNAVAILABLE, "try again later")


def test_case(cluster):
    for cents in range(1000, 1000 + REQUEST_COUNT):
        with contextlib.suppress(grpc.RpcError):
            case.call_service(cluster, "Pay", Payment(cents=cents))
    exit_with_result({"mismatch": REQUEST_COUNT}, count_outcomes(cluster.replay_traffic("v2")))


case.run_test(test_case)

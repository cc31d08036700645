"""CLIENT-8: a gRPC error that followed its headers is replayed as trailers-only, and so is retried.

Trigger:  a provider sends its response headers and then UNAVAILABLE, which no gRPC client retries.
          v2 adds a retry policy for UNAVAILABLE, which therefore changes nothing for these calls.
Expected: every request matches.
Actual:   v2 retries in the sandbox, and is blamed for a `repeated` call. If production's version has
          the policy too, each such request is `incomplete_recording`.
Cause:    the decoded form does not record whether the status had a block of its own, and
          `encode_response` (grpc/src/call/encode.rs) merges the two if the head has one field.

With --control, the provider's headers have a further field.
"""

import json
import os
import time

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, IS_SERVICE, count_outcomes
from user_cluster import exit_with_result

# isort: split
import grpc

REQUEST_COUNT = 12
RETRY_POLICY = {
    "maxAttempts": 3,
    "initialBackoff": "0.05s",
    "maxBackoff": "1s",
    "backoffMultiplier": 2,
    "retryableStatusCodes": ["UNAVAILABLE"],
}
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Payment { int32 cents = 1; }
service Shop { rpc Pay(Payment) returns (Payment); }
service Provider { rpc Charge(Payment) returns (Payment); }
""",
    """
shared.keep = ["body.cents"]
inbound."POST /shop.Shop/Pay" = {}
outbound."POST /shop.Provider/Charge" = {}
""",
    settings={"replay.candidate": '"v2"'},
)
Payment = case.get_class("Payment")
if IS_SERVICE and IS_REGRESSED:
    port = int(os.environ["RECORDER_PORT"])
    config = json.dumps({"methodConfig": [{"name": [{}], "retryPolicy": RETRY_POLICY}]})
    options = [("grpc.enable_http_proxy", 0), ("grpc.service_config", config)]
    case.channels[port] = grpc.insecure_channel(f"127.0.0.1:{port}", options)


@case.add_handler
def Pay(payment, context):
    try:
        return case.call_provider(context, "Charge", payment)
    except grpc.RpcError:
        return Payment()


@case.add_handler
def Charge(_payment, context):
    context.send_initial_metadata([("x-region", "west")] if IS_CONTROL else [])
    time.sleep(0.02)
    context.abort(grpc.StatusCode.UNAVAILABLE, "try again later")


def test_case(cluster):
    for cents in range(1000, 1000 + REQUEST_COUNT):
        case.call_service(cluster, "Pay", Payment(cents=cents))
    exit_with_result({"match": REQUEST_COUNT}, count_outcomes(cluster.replay_traffic("v2")))


case.run_test(test_case)

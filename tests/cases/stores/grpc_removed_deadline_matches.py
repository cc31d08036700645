"""CLIENT-7: a removed gRPC deadline matches if the provider has enforced production's.

Trigger:  the service calls a slow provider with a deadline of 300 ms, and falls back when that
          passes. The provider sees `grpc-timeout`, and itself answers DEADLINE_EXCEEDED just before
          it. v2 sets no deadline, so its users would wait for 10 s and get another answer.
Expected: no request matches, and the gate fails, as for a removed HTTP timeout.
Actual:   every request matches, and the gate passes. With a grpcio provider that only sleeps, its
          server's timer wins for some of the calls.
Cause:    `grpc-timeout` is not compared, and the recorded status is replayed as an ordinary answer
          to a call that has no deadline. Only a recorded timeout gives `unexpired-timeout`.

With --control, the provider answers at once, and v2 changes its answer.
"""

import time

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

# isort: split
import grpc

PROVIDER_SECONDS, MARGIN_SECONDS, FALLBACK_MINUTES = 10, 0.1, 45
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Trip { int32 minutes = 1; }
service Shop { rpc Estimate(Trip) returns (Trip); }
service Provider { rpc Route(Trip) returns (Trip); }
""",
    """
shared.keep = ["body.minutes"]
inbound."POST /shop.Shop/Estimate" = {}
outbound."POST /shop.Provider/Route" = {}
""",
    settings={"replay.candidate": '"v2"'},
)
Trip = case.get_class("Trip")


@case.add_handler
def Estimate(trip, context):
    try:
        route = case.call_provider(context, "Route", trip, timeout=None if IS_REGRESSED else 0.3)
    except grpc.RpcError:
        return Trip(minutes=FALLBACK_MINUTES)
    return Trip(minutes=route.minutes + IS_REGRESSED)


@case.add_handler
def Route(trip, context):
    if not IS_CONTROL:
        remaining_seconds = context.time_remaining() - MARGIN_SECONDS
        time.sleep(max(0, min(PROVIDER_SECONDS, remaining_seconds)))
        if remaining_seconds < PROVIDER_SECONDS:
            context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "deadline exceeded")
    return trip


def test_case(cluster):
    for minutes in range(10, 22):
        case.call_service(cluster, "Estimate", Trip(minutes=minutes))
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    exit_with_result(
        {"match_count": 0, "gate_exit_status": 1},
        {"match_count": outcomes.get("match", 0), "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)

"""MUTANT-15: with `keep = ["header.*"]`, production's own version gets no verdict for any gRPC error with a message.

Trigger: a method fails with NOT_FOUND and a constant message. With --control, the policy has no rule for headers.
Expected: every request matches, and the gate passes.
Actual: every request is `state`, in `trailers.grpc-message`, and the gate fails.
Cause: the masker tokenizes `grpc-message` unless a rule names it, but `is_field_kept` (diff/src/selector.rs) takes the wildcard for
a `keep`, so the control's text is not tokenized for the comparison.
"""

import contextlib

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from store_fixture import count_outcomes
from user_cluster import exit_with_result

# isort: split
import grpc

case = GrpcCase(
    'syntax = "proto3"; package shop; message Order {} service Shop { rpc Find(Order) returns (Order); }',
    'shared.keep = ["header.*"]\n' * (not IS_CONTROL) + 'inbound."POST /shop.Shop/Find" = {}',
)


@case.add_handler
def Find(order, context):
    context.abort(grpc.StatusCode.NOT_FOUND, "no such order")


def test_case(cluster):
    for _ in range(12):
        with contextlib.suppress(grpc.RpcError):
            case.call_service(cluster, "Find", case.get_class("Order")())
    exit_with_result({"match": 12}, count_outcomes(cluster.replay_traffic("v1")))


case.run_test(test_case)

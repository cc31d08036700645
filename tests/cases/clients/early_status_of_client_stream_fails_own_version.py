"""CALLER-12: production's own version fails its gate if a provider ends a client stream early.

Trigger: the service streams 5 messages to a gRPC provider, 20 ms apart. The provider refuses the call after the first, and the
service reports that. With --control, the provider refuses it after the last.
Expected: every request matches, and the gate passes.
Actual: every request is `inconclusive` (`state`), with `body[] extra` in the call.
Cause: the recording has the messages up to the status. `handle_call` (interceptor/src/server/calls.rs) sends the status only
after the request has ended, so both sides send all messages.
"""

import collections
import time

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase, grpc
from user_cluster import exit_with_result

REQUEST_COUNT = 10
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Item { int64 id = 1; }
service Shop { rpc Import(Item) returns (Item); }
service Provider { rpc Upload(stream Item) returns (Item); }""",
    'shared.keep = ["body.id", "header.grpc-message"]\n'
    '[inbound."POST /shop.Shop/Import"]\n[outbound."POST /shop.Provider/Upload"]',
)
Item = case.get_class("Item")


def upload_items(items, context):
    (list if IS_CONTROL else next)(items)
    context.abort(grpc.StatusCode.ALREADY_EXISTS, "exists")


def import_items(request, context):
    def generate_items():
        for index in range(5):
            yield Item(id=request.id + index)
            time.sleep(0.02)

    try:
        return case.call_provider(context, "Upload", generate_items())
    except grpc.RpcError as error:
        return Item(id=error.code().value[0])


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        case.call_service(cluster, "Import", Item(id=1000 + 10 * index))
    outcomes = sum(cluster.replay_traffic("v1").values(), collections.Counter())
    exit_with_result({"match": REQUEST_COUNT, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


case.handlers.update(Upload=upload_items, Import=import_items)
case.run_test(test_case)

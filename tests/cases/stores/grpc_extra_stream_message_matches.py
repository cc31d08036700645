"""STORE-8: if a two-way outbound stream has no response message, nothing after the client's
first pause is compared.

Trigger: the provider's `Send(stream) returns (stream)` answers only on failure. v2 sends the
text message a second time, 100 ms later.
--control: the provider acknowledges the first message.
"""

import time

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED, count_outcomes
from user_cluster import exit_with_result

REQUEST_COUNT = 10
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Text { int32 order_id = 1; }
service Shop { rpc Notify(Text) returns (Text); }
service Provider { rpc Send(stream Text) returns (stream Text); }
""",
    'shared.keep = ["body.order_id"]\ninbound."POST /shop.Shop/Notify" = {}\noutbound."POST /shop.Provider/Send" = {}',
    settings={"replay.candidate": '"v2"'},
)
Text = case.get_class("Text")


@case.add_handler
def Notify(request, context):
    def generate_messages():
        yield request
        if IS_REGRESSED:
            time.sleep(0.1)
            yield request

    list(case.call_provider(context, "Send", generate_messages()))
    return Text()


@case.add_handler
def Send(requests, _context):
    yield from list(requests)[:IS_CONTROL]


def test_case(cluster):
    for order_id in range(100, 100 + REQUEST_COUNT):
        case.call_service(cluster, "Notify", Text(order_id=order_id))
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    exit_with_result(
        {"mismatch": REQUEST_COUNT, "gate_exit_status": 1},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)

"""EDGE-2: a message on a two-way stream after 1 s of silence is unseen if the control is silent too.

Trigger:  both versions keep a stream open until the provider ends it after 3 s. v2 sends its message again after 1.5 s.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: v2 sends it again at once.
"""

import threading
import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, select_variants
from grpc_fixture import GrpcCase
from store_fixture import IS_REGRESSED

PAUSES_MS = select_variants(baseline=0, silent=1500)
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Text { int32 pause_ms = 1; }
service Shop { rpc Notify(Text) returns (Text); }
service Provider { rpc Send(stream Text) returns (stream Text); }
""",
    """shared.keep = ["body.pause_ms"]
inbound."POST /shop.Shop/Notify" = {}
outbound."POST /shop.Provider/Send" = {}
""",
    settings=CANDIDATE_V2,
)
Text = case.get_class("Text")


@case.add_handler
def Notify(request, context):
    has_ended = threading.Event()

    def generate_messages():
        yield request
        if IS_REGRESSED:
            time.sleep(request.pause_ms / 1000)
            yield request
        has_ended.wait()

    list(case.call_provider(context, "Send", generate_messages()))
    has_ended.set()
    return Text()


@case.add_handler
def Send(requests, _context):
    yield next(requests)
    time.sleep(3)


def test_case(cluster):
    for label, pause_ms in PAUSES_MS.items():
        case.call_service(cluster, "Notify", Text(pause_ms=pause_ms), label=label)
    check_wrong_candidate(cluster)


case.run_test(test_case)

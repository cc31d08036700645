"""CALLER-2 over gRPC: a candidate that no longer accepts gzip messages passes the gate.

Trigger: clients compress their messages with gzip. v2's server has no gzip, as in Go without the import of `encoding/gzip`.
With --control, clients do not compress, so v2 is correct.
Expected: every request is a mismatch, since the real v2 answers `UNIMPLEMENTED`.
Actual: every request matches, and the gate passes.
Cause: grpc/src/call/encode.rs encodes every message without its compression.
"""

import collections
import functools

from candidate_oracle import REQUEST_COUNT, start_real_candidate
from cluster import IS_CONTROL
from grpc_fixture import GrpcCase, grpc
from store_fixture import IS_REGRESSED
from user_cluster import exit_with_result

if IS_REGRESSED:
    options = [("grpc.compression_enabled_algorithms_bitset", 1)]
    grpc.server = functools.partial(grpc.server, options=options)
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Batch { repeated int64 ids = 1; }
service Shop { rpc Import(Batch) returns (Batch); }""",
    'inbound."POST /shop.Shop/Import".keep = ["body.ids"]',
    settings={"replay.candidate": '"v2"'},
)
case.handlers["Import"] = lambda request, context: request


def test_case(cluster):
    batch, expected = case.get_class("Batch")(ids=[7] * 200), {"match": REQUEST_COUNT, "gate": 0}
    compression = grpc.Compression.NoCompression if IS_CONTROL else grpc.Compression.Gzip
    for _ in range(REQUEST_COUNT):
        case.call_service(cluster, "Import", batch, compression=compression)
    try:
        case.call_method(
            start_real_candidate(cluster), "Shop", "Import", batch, [], compression=compression
        )
    except grpc.RpcError as error:
        print(f"the real v2 answers {error.code().name}")
        expected = {"mismatch": REQUEST_COUNT, "gate": 1}
    outcomes = sum(cluster.replay_traffic("v2").values(), collections.Counter())
    exit_with_result(expected, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case)

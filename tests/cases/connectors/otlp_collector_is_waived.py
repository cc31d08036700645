"""ISSUER-4: a stub with the OTLP preset answers each encoding, and its calls are counted and waived.

Trigger:  v1 exports traces over gRPC in each request. v2 exports metrics as JSON and logs as Protocol
          Buffers instead. A request fails unless the collector's answer is an empty message.
Expected: every request matches, the gate passes, and the report has each side's calls with a waiver.
"""

import json
import os

from cluster import send_request
from grpc_fixture import grpc
from store_fixture import IS_REGRESSED, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 12
URL = "http://collector.test:4318"
case = create_case(
    '[inbound."POST /orders"]',
    settings={
        "egress.stub": f'[{{ url = "{URL}", preset = "otlp" }}]',
        "replay.candidate": '"v2"',
    },
)


def export_over_http(path: str, content_type: str, body: bytes) -> None:
    headers = {"content-type": content_type}
    response = send_request(4318, "POST", path, body, headers, "collector.test")
    actual = (response.status, response.headers["content-type"], response.body)
    assert actual == (200, content_type, body), actual


@case.add_route("POST /orders")
def create_order(_request):
    if IS_REGRESSED:
        export_over_http("/v1/metrics", "application/json", b"{}")
        export_over_http("/v1/logs", "application/x-protobuf", b"")
    elif "SERVICE_VERSION" in os.environ:
        with grpc.insecure_channel("collector.test:4318") as channel:
            method = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
            assert channel.unary_unary(method)(b"") == b""
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {})
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    effects = json.loads(cluster.run_command("report", "--format", "json"))["uncompared_effects"]
    totals = {
        (it["kind"], it["name"], it["side"]): it["count"] for it in effects if it["waiver_reason"]
    }
    expected_totals = {
        ("telemetry", URL, "candidate"): 2 * REQUEST_COUNT,
        ("telemetry", URL, "control"): REQUEST_COUNT,
    }
    exit_with_result(
        [{"match": REQUEST_COUNT}, expected_totals, 0], [outcomes, totals, cluster.run_gate()]
    )


run_case(case, test_case)

"""ISSUER-4: correct telemetry to a stub without `baggage` fails the gate.

VARIANT=exporter: v1 sends a span in each request, and v2 exports the same spans every 30 s.
VARIANT=buffered: v1 sends a span in each request, and v2 sends them in batches of 20.
The following variants pass.
VARIANT=sampled: the unchanged version sends a span for half of its requests, at random.
VARIANT=batched: the unchanged version sends a batch in every second request of a process.
VARIANT=object: the unchanged version writes an audit object with a random name.
VARIANT=periodic: the unchanged version exports every second, and a request takes 0.3 s.
--control: nothing is sent.
"""

import os
import random
import threading
import time
import uuid

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

VARIANT = os.environ.get("VARIANT") or "buffered"
REQUEST_COUNT = 40 if VARIANT == "periodic" else 200
VERSION = os.environ.get("SERVICE_VERSION")
HAS_EXPORTER = VERSION and (VARIANT == "periodic" or (VARIANT, VERSION) == ("exporter", "v2"))
case = Case(
    settings={
        "egress.stub": '[{ url = "http://traces.test/{name}", body = "{}", telemetry = true }]',
        "replay.candidate": '"v2"',
    },
    policy='[inbound."POST /orders"]',
    schema="CREATE TABLE orders (id serial PRIMARY KEY);",
    environment={"VARIANT": "control" if IS_CONTROL else VARIANT},
)
queued_spans = []


def export_spans(target="/spans"):
    queued_spans.clear()
    assert send_request(80, "POST", target, {}, host="traces.test").status == 200


def export_periodically():
    while True:
        time.sleep(1 if VARIANT == "periodic" else 30)
        if queued_spans:
            export_spans()


@case.add_route("POST /orders")
def create_order(_request):
    queued_spans.append("order")
    if VARIANT == "periodic":
        time.sleep(0.3)
    is_due = {
        "exporter": VERSION == "v1",
        "sampled": random.random() < 0.5,
        "batched": len(queued_spans) >= 2,
        "buffered": VERSION == "v1" or len(queued_spans) >= 20,
        "object": True,
    }.get(VARIANT)
    if VERSION and is_due:
        export_spans(f"/{uuid.uuid4()}.json" if VARIANT == "object" else "/spans")
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {})
    outcomes = cluster.replay_traffic("v2")["order"]
    print(cluster.run_command("report", "--check"))
    exit_with_result({"match": REQUEST_COUNT, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


if HAS_EXPORTER:
    threading.Thread(target=export_periodically, daemon=True).start()
case.run_test(test_case)

"""M15: a correct candidate still matches if it sends telemetry without `baggage` to a stub.

Trigger: each request queues a span with the service's version, and a thread exports them every 2 s.
VARIANT=inline: each request sends its own.
VARIANT=sampled: a tenth of the requests do, at random.
VARIANT=batched: every tenth request of a process does.
VARIANT=deferred: v1's requests send their own, and v2's send it 0.1 s after the response.
--control: nothing is sent.
"""

import os
import random
import threading
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

REQUEST_COUNT = 200
VARIANT = os.environ.get("VARIANT", "")
VERSION = os.environ.get("SERVICE_VERSION")
case = Case(
    settings={
        "egress.stub": '[{ url = "http://traces.test/spans", body = "{}", telemetry = true }]'
    },
    policy='[inbound."POST /orders"]',
    schema="CREATE TABLE orders (id serial PRIMARY KEY);",
    environment={"VARIANT": "control" if IS_CONTROL else VARIANT},
)
queued_spans = []


def export_spans():
    queued_spans.clear()
    send_request(80, "POST", "/spans", {"version": VERSION}, host="traces.test")


def export_periodically():
    while True:
        time.sleep(2)
        if queued_spans:
            export_spans()


@case.add_route("POST /orders")
def create_order(_request):
    queued_spans.append("order")
    is_due = {
        "inline": True,
        "sampled": random.random() < 0.1,
        "batched": len(queued_spans) >= 10,
        "deferred": True,
    }.get(VARIANT)
    if (VARIANT, VERSION) == ("deferred", "v2"):
        threading.Timer(0.1, export_spans).start()
    elif VERSION and is_due:
        export_spans()
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {})
    outcomes = cluster.replay_traffic("v2")["order"]
    exit_with_result({"match": REQUEST_COUNT, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


if VERSION and not VARIANT:
    threading.Thread(target=export_periodically, daemon=True).start()
case.run_test(test_case)

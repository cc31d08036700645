"""RESTORE-8: an old recording of a route that is no longer context-free hides a repeated call.

Trigger:  POST /messages is in `context_free_routes` for one call. The operator removes it with `apply`.
          After 1,100 polls of another context-free route, a new run starts. v2 sends each message twice.
Expected: every request is a mismatch, and the gate fails.
Cause:    `load_context_free_recordings` (crates/replay/src/run_log.rs) loads the old recording, and
          `answer_call` (instance/recorder.rs) answers any surplus call with it, which is not counted.
--control: the route had no call while it was context-free.
"""

import collections
import json
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={"capture.context_free_routes": '["GET /flags", "POST /messages"]'},
    policy="""
[inbound."POST /orders"]
[outbound."GET 127.0.0.1/flags"]
[outbound."POST 127.0.0.1/messages"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    for _ in range(1 + request.is_regressed):
        request.call_provider("POST", "/messages", {})
    return {}


@case.add_provider_route("GET /flags")
@case.add_provider_route("POST /messages")
def answer_call(request):
    return {}


def test_case(cluster):
    time.sleep(2)
    if not IS_CONTROL:
        send_request(cluster.ports["recorder"], "POST", "/messages", {})
    cluster.run_command("run", "stop", "--wait")
    path = cluster.directory / "shadowtee.toml"
    path.write_text(path.read_text().replace(', "POST /messages"', ""))
    cluster.run_command("apply")
    for _ in range(1100):
        send_request(cluster.ports["recorder"], "GET", "/flags")
    time.sleep(5)
    cluster.run_command("run", "start", "--candidate", "v2")
    time.sleep(2)
    for _ in range(12):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    cluster.run_command("run", "stop", "--wait")
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    verdict_counts = collections.Counter(json.loads(line)["verdict"] for line in lines)
    exit_with_result({"mismatch": 12, "gate": 1}, {**verdict_counts, "gate": cluster.run_gate()})


case.run_test(test_case)

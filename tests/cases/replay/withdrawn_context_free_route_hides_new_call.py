"""RESTORE-8: an old recording of a route that is no longer context-free hides a new call.

Trigger:  POST /messages is in `context_free_routes` for one call. The operator removes it with `apply`,
          and starts a new run. v2 sends a message for each order, and production sends none.
Expected: no request is a match, and the gate fails.
Cause:    a run does not know `context_free_routes`, so the old recording answers the extra call.
--control: the route had no call while it was context-free.
"""

import json
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={"capture.context_free_routes": '["POST /messages"]'},
    policy="""
[inbound."POST /orders"]
[outbound."POST 127.0.0.1/messages"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    if request.is_regressed:
        request.call_provider("POST", "/messages", {})
    return {}


@case.add_provider_route("POST /messages")
def answer_call(request):
    return {}


def test_case(cluster):
    time.sleep(2)
    if not IS_CONTROL:
        send_request(cluster.ports["recorder"], "POST", "/messages", {})
    cluster.run_command("run", "stop", "--wait")
    path = cluster.directory / "shadowtee.toml"
    path.write_text(path.read_text().replace('"POST /messages"', ""))
    cluster.run_command("apply")
    time.sleep(5)
    cluster.run_command("run", "start", "--candidate", "v2")
    time.sleep(2)
    for _ in range(12):
        assert cluster.send_request("order", "POST", "/orders", {}).status == 200
    cluster.run_command("run", "stop", "--wait")
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    match_count = sum(json.loads(line)["verdict"] == "match" for line in lines)
    exit_with_result({"match": 0, "gate": 1}, {"match": match_count, "gate": cluster.run_gate()})


case.run_test(test_case)

"""UPKEEP-9: a run replays context-free calls that were masked with the previous key or policy.

Trigger: production fetches its settings once on a context-free route, and caches them. The policy
is then changed as documented: it keeps `mode`, and no longer keeps `label`. A new run starts.
Expected: no run mixes two fingerprints, so production's own version has no mismatch, and the new
run's services never get the withdrawn clear value.
Actual: the new run gets the previous policy's recording.
Control: the cluster has the second policy from the start.
Cause: `fetch_context_free_calls` (replay/src/run_log.rs) reads the newest calls without a lower
bound, and a record does not carry its fingerprint.
"""

import collections
import json
import time

from case_support import exit_with_summary
from cluster import IS_CONTROL, Case, Response

CLEAR_VALUE = "Morag Abernethy"
POLICY_TEMPLATE = """
[inbound."POST /orders"]
keep = ["response.price"]
[outbound."GET 127.0.0.1/settings"]
keep = ["response.{field}"]
"""
case = Case(
    settings={"capture.context_free_routes": '["GET /settings"]'},
    policy=POLICY_TEMPLATE.format(field="mode" if IS_CONTROL else "label"),
)
cached_settings = {}


@case.add_route("POST /orders")
def create_order(request):
    if not cached_settings:
        response = request.call_provider("GET", "/settings", propagates_baggage=False)
        if response.status != 200:
            return Response({}, 503)
        cached_settings.update(response.parse_json())
        print("loaded", *cached_settings.values(), flush=True)
    return {"price": 700 if cached_settings["mode"] == "surge" else 500}


@case.add_provider_route("GET /settings")
def get_settings(request):
    return {"mode": "surge", "label": CLEAR_VALUE}


def count_verdicts(cluster):
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    verdicts = map(json.loads, lines)
    return dict(collections.Counter(it.get("reason") or it["verdict"] for it in verdicts))


def test_case(cluster):
    cluster.send_request("first", "POST", "/orders", {})
    cluster.run_command("run", "stop", "--wait")
    (cluster.directory / "policy.toml").write_text(POLICY_TEMPLATE.format(field="mode"))
    cluster.run_command("apply")
    time.sleep(5)
    cluster.run_command("run", "start")
    time.sleep(2)
    for _ in range(12):
        cluster.send_request("order", "POST", "/orders", {})
    cluster.run_command("run", "stop", "--wait")
    verdicts = count_verdicts(cluster)
    log_paths = cluster.directory.glob("data/worker/*/logs/run-2-*")
    log_names = [path.name for path in log_paths if CLEAR_VALUE in path.read_text()]
    exit_with_summary(
        not log_names and "mismatch" not in verdicts,
        f"expected no mismatch and no clear value; actual: {verdicts}, clear value in {log_names}",
    )


case.run_test(test_case)

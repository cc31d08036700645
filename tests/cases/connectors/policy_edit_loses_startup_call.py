"""TIMER-2: after any edit of the policy, a service that makes a call at startup no longer starts.

Trigger: the service fetches its settings on a context-free route at startup. After a successful run,
the operator declares one more, unrelated route in the policy, applies it, and starts a second run.
VARIANT=lazy: the first request fetches the settings.
--control: the edit only adds a comment.
"""

import collections
import json
import os
import sys
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

VARIANT = os.environ.get("VARIANT", "")
case = Case(
    'inbound."POST /orders".keep = ["response.price"]\n'
    'outbound."GET 127.0.0.1/settings".keep = ["response.price"]\n',
    settings={"capture.context_free_routes": '["GET /settings"]'},
    environment={"VARIANT": VARIANT},
)
cached_settings = {}


def load_settings():
    if not cached_settings:
        response = send_request(int(os.environ["RECORDER_PORT"]), "GET", "/settings")
        assert response.status == 200, f"GET /settings returned {response.status}"
        cached_settings.update(response.parse_json())
    return cached_settings


case.add_route("POST /orders")(lambda _request: load_settings())
case.add_provider_route("GET /settings")(lambda _request: {"price": 700})


def test_case(cluster):
    cluster.send_request("first", "POST", "/orders", {})
    cluster.run_command("run", "stop", "--wait")
    assert cluster.replay_traffic("v1") == {"first": {"match": 1}}, "the first run does not match"
    edit = "# comment\n" if IS_CONTROL else 'inbound."GET /help" = {}\n'
    (cluster.directory / "policy.toml").write_text(case.policy + edit)
    print(cluster.run_process("apply"))
    time.sleep(5)
    print(cluster.run_process("run", "start"))
    time.sleep(2)
    for _ in range(12):
        cluster.send_request("order", "POST", "/orders", {})
    cluster.run_command("run", "stop")
    deadline, lines = time.monotonic() + 60, []
    while len(lines) < 12 and time.monotonic() < deadline:
        time.sleep(1)
        lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    time.sleep(5)
    print(cluster.run_command("status"), cluster.run_command("report", "--check"))
    outcomes = collections.Counter(
        it.get("reason") or it["verdict"] for it in map(json.loads, lines)
    )
    exit_with_result({"match": 12}, dict(outcomes))


def prepare_and_test(cluster):
    """Record the startup call, since the harness starts production before the recorder."""
    os.environ["RECORDER_PORT"] = str(cluster.ports["recorder"])
    load_settings()
    time.sleep(3)
    cluster.run_command("run", "stop")
    cluster.run_command("run", "delete", "1")
    cluster.run_command("run", "start")
    time.sleep(2)
    test_case(cluster)


if sys.argv[1:2] == ["--serve"] and "SERVICE_VERSION" in os.environ and VARIANT != "lazy":
    load_settings()
case.run_test(test_case if VARIANT == "lazy" else prepare_and_test)

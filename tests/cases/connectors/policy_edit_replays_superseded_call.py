"""ISSUER-1: after a policy edit, a superseded context-free recording hides a regression.

Trigger: production polls its flags. The first answer has no `discount`, and the current one has. The
operator removes an unrelated inbound route whose rule names `discount`. v2 is wrong if that flag is set.
Expected: no request matches, and the gate fails.
--control: the removed route's rule names another key.
"""

import collections
import json
import os
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

POLICY = 'inbound."POST /orders".keep = ["response.price"]\noutbound."GET 127.0.0.1/flags".keep = ["response.*"]\n'
REMOVED_KEY = "total" if IS_CONTROL else "discount"
case = Case(
    POLICY + f'inbound."GET /offers".keep = ["response.{REMOVED_KEY}"]\n',
    settings={"capture.context_free_routes": '["GET /flags"]'},
)
cached_flags, provider_flags = {}, {"version": 1}
case.add_provider_route("GET /flags")(lambda _request: provider_flags)


@case.add_route("POST /orders")
def create_order(request):
    if not cached_flags:
        response = send_request(int(os.environ["RECORDER_PORT"]), "GET", "/flags")
        assert response.status == 200
        cached_flags.update(response.parse_json())
    return {"price": 0 if request.is_regressed and cached_flags.get("discount") else 700}


def test_case(cluster):
    time.sleep(2)
    send_request(cluster.ports["recorder"], "GET", "/flags")
    time.sleep(1)
    provider_flags.update(version=2, discount=True)
    cluster.send_request("first", "POST", "/orders", {})
    cluster.run_command("run", "stop", "--wait")
    (cluster.directory / "policy.toml").write_text(POLICY)
    print(cluster.run_command("apply"))
    time.sleep(5)
    cluster.run_command("run", "start", "--candidate", "v2")
    time.sleep(2)
    for _ in range(12):
        cluster.send_request("order", "POST", "/orders", {})
    cluster.run_command("run", "stop", "--wait")
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    outcomes = collections.Counter(
        it.get("reason") or it["verdict"] for it in map(json.loads, lines)
    )
    print(outcomes)
    exit_with_result(
        {"match": 0, "gate": 1}, {"match": outcomes["match"], "gate": cluster.run_gate()}
    )


case.run_test(test_case)

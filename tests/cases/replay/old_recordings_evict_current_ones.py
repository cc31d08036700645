"""RESTORE-9: large, old context-free recordings evict the newest ones as a partition starts.

Trigger:  production read 90 catalog pages of 900 kB on a context-free route, and later 1,100 rates on
          another. A run starts afterwards. Its requests use recent rates.
Expected: every request matches on production's own version.
Cause:    `load_context_free_recordings` (crates/replay/src/run_log.rs) adds the older pages, and above
          64 MiB `ContextFreeRecordings::add` evicts from the route with the most entries.
--control: there are 10 catalog pages.
"""

import collections
import functools
import json
import os
import time

from cluster import IS_CONTROL, send_request
from user_cluster import Case, exit_with_result

case = Case(
    settings={"capture.context_free_routes": '["GET /catalog/{page}", "GET /rates/{rate_id}"]'},
    policy="""
[shared]
keep = ["path.rate_id", "path.page", "response.rate"]
[inbound."GET /quotes/{rate_id}"]
[outbound."GET 127.0.0.1/catalog/{page}"]
[outbound."GET 127.0.0.1/rates/{rate_id}"]
""",
)


@functools.cache
def fetch_rate(rate_id):
    return send_request(int(os.environ["RECORDER_PORT"]), "GET", f"/rates/{rate_id}").parse_json()


@case.add_route("GET /quotes/{rate_id}")
def get_quote(request):
    return fetch_rate(request.path_parameters["rate_id"])


@case.add_provider_route("GET /rates/{rate_id}")
def get_rate(request):
    return {"rate": int(request.path_parameters["rate_id"]) + 7}


@case.add_provider_route("GET /catalog/{page}")
def get_catalog_page(request):
    return {"text": "plain product text " * 47000}


def test_case(cluster):
    cluster.run_command("run", "stop", "--wait")
    for page in range(10 if IS_CONTROL else 90):
        send_request(cluster.ports["recorder"], "GET", f"/catalog/{page}")
        time.sleep(0.2)
    for rate_id in range(1100):
        send_request(cluster.ports["service"], "GET", f"/quotes/{rate_id}")
    time.sleep(5)
    cluster.run_command("run", "start")
    time.sleep(2)
    for rate_id in range(900, 912):
        assert cluster.send_request("quote", "GET", f"/quotes/{rate_id}").status == 200
    cluster.run_command("run", "stop", "--wait")
    print("calls:", cluster.get_ledger()["cluster"]["calls"])
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    verdict_counts = collections.Counter(json.loads(line)["verdict"] for line in lines)
    exit_with_result({"match": 12}, dict(verdict_counts))


case.run_test(test_case)

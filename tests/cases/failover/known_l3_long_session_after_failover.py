"""L3: a failover drops a session whose earlier requests exceed 32 MiB.

Trigger:  a session has uploaded 36 MB when its worker restarts.
Expected: the session's next request matches.
Actual:   it is dropped as `overlay_lost`.
Cause:    `fetch_histories` (crates/replay/src/history.rs) holds a session's earlier requests in
          memory, and stops at `MAX_HISTORY_BYTES`.
Control:  the uploads are small.
"""

import json
import secrets
import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

UPLOAD_COUNT, UPLOAD_BYTES = 48, 100 if IS_CONTROL_RUN else 750_000
IDLE_TIMEOUT_SECONDS = 15
case = Case(
    policy='[inbound."POST /notes"]', settings={"replay.idle_timeout": f'"{IDLE_TIMEOUT_SECONDS}s"'}
)


@case.add_route("POST /notes")
def add_note(request):
    return {}


def get_saved_count(cluster):
    return json.loads(cluster.run_command("ledger", "--json"))["cluster"]["saved"]


def test_case(cluster):
    cluster.start_run()
    # The part of the log that is not searched must be in the run.
    time.sleep(IDLE_TIMEOUT_SECONDS)
    for _ in range(UPLOAD_COUNT):
        body = {"text": secrets.token_urlsafe(UPLOAD_BYTES)}
        cluster.send_request("upload", "POST", "/notes", body, session="uploader")
        # The tee drops a copy if the agent has not masked the earlier ones.
        wait_until(lambda: get_saved_count(cluster) == cluster.request_count, "the saved upload")
    cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1", signal.SIGTERM)
    cluster.start_node("worker", "worker-1")
    cluster.send_request("next", "POST", "/notes", {}, session="uploader")
    cluster.run_command("run", "stop", "--wait")
    run = json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]
    return "dropped {}", f"dropped {run['dropped']}"


case.run_test(test_case)

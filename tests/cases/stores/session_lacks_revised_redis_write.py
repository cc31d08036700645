"""CLOCKED-5: a route's first late write to Redis is missing from its session's later requests (P4).

Trigger: one download after the route's first two sets a key 1 s after its response. Its session reads the key
at once, and again after 2 s.
Expected: every request matches.
With --control, that download sets no key.
"""

import threading
import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

LARGE_ID = 1010
case = create_case(
    """
[inbound."GET /downloads/{id}"]
keep = ["path.id"]
[inbound."GET /exports/{id}"]
keep = ["path.id", "response.status"]
""",
    has_redis=True,
    settings={"replay.call_window": '"5s"'},
)


@case.add_route("GET /downloads/{id}")
def start_download(request):
    export_id = int(request.path_parameters["id"])
    if export_id == LARGE_ID and not IS_CONTROL:
        threading.Timer(1, connect_redis().set, [f"export:{export_id}", "ready"]).start()
    return {}


@case.add_route("GET /exports/{id}")
def get_export(request):
    return {"status": connect_redis().get(f"export:{request.path_parameters['id']}")}


def test_case(cluster):
    for export_id in range(1000, 1012):
        session = f"customer{export_id}"
        cluster.send_request("download", "GET", f"/downloads/{export_id}", session=session)
        for delay in (0, 2 * (export_id == LARGE_ID), 0):
            time.sleep(delay)
            cluster.send_request("read", "GET", f"/exports/{export_id}", session=session)
    exit_with_result({"match": 48}, count_outcomes(cluster.replay_traffic("v1")))


run_case(case, test_case)

"""TIMEOUT-1: a request that took production longer than `request_timeout` must match.

Trigger: the service computes for 5 s of real time, and `request_timeout` is 4 s.
With --control, it computes for 1 s.
"""

import os
import tempfile

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    settings={"replay.request_timeout": '"4s"', "replay.candidate": '"v1"'},
    policy='[inbound."GET /export"]',
    environment={"BUSY_SECONDS": "1" if IS_CONTROL_RUN else "5"},
)


@case.add_route("GET /export")
def get_export(request):
    # A file's modification time is real in a sandbox.
    with tempfile.TemporaryFile() as file:
        deadline = os.stat(file.fileno()).st_mtime + int(os.environ["BUSY_SECONDS"])
        while os.stat(file.fileno()).st_mtime < deadline:
            os.pwrite(file.fileno(), b"x", 0)
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("export", "GET", "/export")
    return {"match": 1}, dict(cluster.finish_run()["export"])


case.run_test(test_case)

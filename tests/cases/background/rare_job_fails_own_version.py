"""TIMELINE-5: a job with a period above two minutes makes production's own version fail the gate.

Trigger: every 5 minutes a job inserts a row with a random UUID. Both sides are production's version.
Cause: jobs are observed for 24 call windows (`JOB_JUMP_COUNT` in crates/replay/src/engine/window.rs), so this one
is unknown and its UUID is not noise. Its row counts as a difference of the request during whose window it runs.
With --control, the period is 30 s.
"""

import os
import sys
import threading
import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case, Request

case = Case(
    settings={"replay.call_window": '"5s"', "replay.candidate": '"v1"'},
    policy="""
[inbound."GET /quotes/{id}"]
keep = ["path.id"]
[table.job_runs]
keep = ["id"]
""",
    schema="CREATE TABLE job_runs (id uuid PRIMARY KEY);",
    environment={"PERIOD_SECONDS": "30" if IS_CONTROL_RUN else "300"},
)


def record_job_runs():
    while True:
        time.sleep(int(os.environ["PERIOD_SECONDS"]))
        Request.execute_sql(None, "INSERT INTO job_runs VALUES (%s)", str(uuid.uuid4()))


@case.add_route("GET /quotes/{id}")
def get_quote(request):
    return {}


def test_case(cluster):
    cluster.start_run()
    for quote_id in range(1000, 1150):
        cluster.send_request("quote", "GET", f"/quotes/{quote_id}")
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


if "--serve" in sys.argv:
    threading.Thread(target=record_job_runs, daemon=True).start()
case.run_test(test_case)

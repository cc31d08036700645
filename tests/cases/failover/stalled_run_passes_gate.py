"""TRACE-7: the gate passes a run that the candidate has stopped, if under 10% is pending.

Trigger:  After 200 good requests, one puts the candidate into a crash loop, and 15 more follow. The
          partition makes no progress (TRACE-3). The operator stops the run, and checks the gate.
          `--control` keeps the crash, and leaves out the processing at the start that repeats it.
Expected: `report --check` exits with 1. The run is unfinished, `status` has a problem, and nothing
          has compared the request that crashes the candidate.
Actual:   It exits with 0.
Cause:    `check_comparisons` (crates/report/src/gate.rs) counts pending requests only toward
          `min_compared_ratio`, like drops, and reads neither the run's state nor its problems.
"""

import contextlib
import os
import subprocess
import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

TIMEOUT_SECONDS = 40
case = Case(
    schema="CREATE TABLE jobs (id int PRIMARY KEY, quantity int, unit_cents int);",
    policy="""
[inbound."POST /jobs"]
keep = ["request.job_id", "request.quantity"]
[table.jobs]
keep = ["id", "quantity", "unit_cents"]
""",
    settings={"service.v2.startup_timeout": '"3s"'},
    environment={"RESUMES_JOBS": "" if IS_CONTROL_RUN else "1"},
)


def execute_sql(statement, *parameters):
    return Request.execute_sql(None, statement, *parameters)


def process_job(job_id, quantity):
    if quantity == 0 and Request.is_regressed:
        os._exit(1)
    execute_sql("UPDATE jobs SET unit_cents = %s WHERE id = %s", 600 // (quantity or 1), job_id)


@case.add_route("POST /jobs")
def create_job(request):
    body = request.parse_json()
    execute_sql("INSERT INTO jobs VALUES (%s, %s)", body["job_id"], body["quantity"])
    process_job(body["job_id"], body["quantity"])
    return {}


def send_jobs(cluster, label, job_ids, interval_seconds):
    for job_id in job_ids:
        time.sleep(interval_seconds)
        cluster.send_request(label, "POST", "/jobs", {"job_id": job_id, "quantity": 2})


def test_case(cluster):
    cluster.start_run()
    send_jobs(cluster, "earlier", range(1000, 1200), 0)
    cluster.wait_for_verdicts()
    cluster.send_request("zero", "POST", "/jobs", {"job_id": 7000, "quantity": 0})
    send_jobs(cluster, "later", range(7001, 7016), 0.2)
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.call_command("run", "stop", "--wait", timeout_seconds=TIMEOUT_SECONDS)
    cluster.count_outcomes()
    print(cluster.call_command("status").stdout.partition("Problems")[2].strip())
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


if "--serve" in sys.argv and os.environ["RESUMES_JOBS"]:
    for job in execute_sql("SELECT id, quantity FROM jobs WHERE unit_cents IS NULL"):
        process_job(job["id"], job["quantity"])
case.run_test(test_case)

"""TRACE-3: a request that puts the candidate into a crash loop stops its partition for good.

Trigger:  The service stores a job, processes it, and at each start processes the jobs that are
          still pending. The candidate crashes on a job with a quantity of 0, so it crashes again
          at every start. The first request has that quantity, and 40 others follow. `--control`
          keeps the crash, and leaves out the processing at the start.
Expected: That request is a `mismatch` or `unreplayable`, the others get their verdicts, and the
          gate fails.
Actual:   The partition starts again at its cursor without end. No request gets a verdict, and the
          report shows no crash.
Cause:    `Instance::wait_until_ready` (crates/replay/src/instance/mod.rs) fails only for the next
          request, twice `startup_timeout` later. By then `finalize_requests`
          (crates/replay/src/partition/mod.rs) has cleared the crashing request from the
          `PoisonDetector`, whose health check does not include the service. So the detector
          suspects the later requests, and each attempt repeats the crash.
"""

import os
import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

LATER_COUNT = 40
TIMEOUT_SECONDS = 180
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


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("zero", "POST", "/jobs", {"job_id": 7000, "quantity": 0})
    for job_id in range(7001, 7001 + LATER_COUNT):
        time.sleep(0.1)
        cluster.send_request("later", "POST", "/jobs", {"job_id": job_id, "quantity": 2})
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while len(cluster.list_verdicts()) < LATER_COUNT and time.monotonic() < deadline:
        time.sleep(2)
    verdict_count = cluster.count_outcomes()["later"].total()
    output = cluster.read_node_output("worker", "worker-1")
    print(f"the partition started {output.count('replaying from')} times")
    if verdict_count == LATER_COUNT:
        cluster.finish_run()
    return (
        f"{LATER_COUNT} later verdicts, gate exit status 1",
        f"{verdict_count} later verdicts, gate exit status {cluster.check_gate()}",
    )


if "--serve" in sys.argv and os.environ["RESUMES_JOBS"]:
    for job in execute_sql("SELECT id, quantity FROM jobs WHERE unit_cents IS NULL"):
        process_job(job["id"], job["quantity"])
case.run_test(test_case)

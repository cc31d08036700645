"""USER-12: a time with random jitter makes production's own version a mismatch.

Trigger: the service stores `next_attempt_at = now() + random() * interval '1 hour'`, or returns
such an expiry in its response. Candidate and control are the same program.
Expected: no mismatch, since the control's own executions differ in that field.
Actual: most requests are mismatches.
Cause: `is_conforming` (crates/diff/src/profile/noise.rs:128) rejects every pair of times that
are more than `clock_tolerance` apart, even in a field that is measured as `Variation::Random`
with a far larger spread. `decide_verdict` (crates/diff/src/decision.rs) never asks whether the
control's own rounds would pass the same check.
--control: the jitter is at most 10 seconds, which is within `clock_tolerance`.
"""

import datetime
import random

from cluster import IS_CONTROL
from user_cluster import Case

MAX_JITTER_SECONDS = 10 if IS_CONTROL else 3600
case = Case(
    schema="CREATE TABLE jobs (id serial PRIMARY KEY, next_attempt_at timestamptz);",
    policy="""
[inbound."POST /jobs"]
[inbound."POST /leases"]
keep = ["response.expires_at"]
[table.jobs]
keep = ["id", "next_attempt_at"]
""",
)


@case.add_route("POST /jobs")
def schedule_job(request):
    request.execute_sql(
        "INSERT INTO jobs (next_attempt_at) VALUES (now() + random() * %s * interval '1 second')",
        MAX_JITTER_SECONDS,
    )
    return {}


@case.add_route("POST /leases")
def create_lease(request):
    lifetime = datetime.timedelta(days=1, seconds=random.uniform(0, MAX_JITTER_SECONDS))
    return {
        "expires_at": (datetime.datetime.now(datetime.UTC) + lifetime).isoformat(timespec="seconds")
    }


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("row", "POST", "/jobs", {})
        cluster.send_request("response", "POST", "/leases", {})
    cluster.check_own_version()


case.run_test(test_case)

"""USER-2: REPLAY-4, REPLAY-11 ("any numeric change"), GATE-1: the value of a field named
`elapsed` or `took` is never compared.

Trigger: a scooter rental bills by `elapsed`. The candidate computes seconds instead of minutes,
and so writes 60 times the value to the row, to the provider's billing call and to the response.
The control reproduces production exactly.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0. No document mentions these
names, and no rule overrides them.
Cause: `TIMING_NAMES` in crates/diff/src/pair.rs:24-25 and `is_declared_generated`
(pair.rs:234-239) apply to all three channels, whether or not the control's value varies.
--control: the field is named `duration`.
"""

from cluster import IS_CONTROL
from user_cluster import Case

FIELD = "duration" if IS_CONTROL else "elapsed"
case = Case(
    schema=f"CREATE TABLE rides (id serial PRIMARY KEY, {FIELD} int);",
    policy=f"""
[inbound."POST /rides"]
keep = ["request.seconds", "response.{FIELD}"]
[outbound."POST /usage"]
keep = ["request.{FIELD}"]
[table.rides]
keep = ["id", "{FIELD}"]
""",
)


@case.add_provider_route("POST /usage")
def record_usage(request):
    return {}


@case.add_route("POST /rides")
def finish_ride(request):
    billed_minutes = request.parse_json()["seconds"] // (1 if request.is_regressed else 60)
    request.execute_sql(f"INSERT INTO rides ({FIELD}) VALUES (%s)", billed_minutes)
    request.call_provider("POST", "/usage", {FIELD: billed_minutes})
    return {FIELD: billed_minutes}


def test_case(cluster):
    for minutes in range(5, 17):
        cluster.send_request("ride", "POST", "/rides", {"seconds": minutes * 60})
    cluster.check_regression()


case.run_test(test_case)

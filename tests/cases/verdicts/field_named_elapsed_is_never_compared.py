"""VERDICT-18: a field or column named `elapsed` or `took` may have any value.

Trigger: a courier's waiting time, a business value that never varies, is in a column and a
response field named `elapsed`. The candidate multiplies it by 60.
Expected: mismatch ("any numeric change" is a difference, and a field is noise only "if
executions of the control differ in it").
Actual: every request is a match, and `report --check` exits with 0. No document mentions these
names.
Cause: crates/diff/src/pair.rs:24-25,237. TIMING_NAMES counts as a `generated` rule in every
channel, rows included.

--control names the field `waited`.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

FIELD = "waited" if IS_CONTROL else "elapsed"
case = Case(
    settings={"replay.candidate": '"v2"'},
    schema=f"CREATE TABLE waits (id int PRIMARY KEY, {FIELD} int);",
    policy=f"""
[inbound."POST /waits"]
keep = ["request.id", "request.minutes", "response.{FIELD}"]
[table.waits]
keep = ["id", "{FIELD}"]
""",
)


@case.add_route("POST /waits")
def create_wait(request):
    body = request.parse_json()
    minutes = body["minutes"] * (60 if request.is_regressed else 1)
    request.execute_sql("INSERT INTO waits VALUES (%s, %s)", body["id"], minutes)
    return {FIELD: minutes}


def test_case(cluster):
    for index in range(12):
        cluster.send_request("wait", "POST", "/waits", {"id": 7300 + index, "minutes": 5 + index})
    return cluster.check_regression()


case.run_test(test_case)

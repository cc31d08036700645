"""VERDICT-24: a correct candidate that inserts the same rows in another order is a mismatch.

Trigger: a request inserts three delivery slots, which differ only in a `timestamptz` column.
The candidate inserts the same three, latest first.
Expected: match ("Rows are compared by their net change, whatever the statements").
Actual: every request is a mismatch in slots.starts_at.
Cause: crates/diff/src/channel/rows/mod.rs:149,265 leave timestamp columns out of the distance
and of the features, even as a tie-breaker, so the rows are paired in the order of insertion.

--control stores the same times as text.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema=f"""
CREATE TABLE slots (id serial PRIMARY KEY, store_id int, starts_at {"text" if IS_CONTROL else "timestamptz"});
""",
    policy="""
[inbound."POST /slots"]
keep = ["request.store_id"]
[table.slots]
keep = ["id", "store_id", "starts_at"]
""",
)


@case.add_route("POST /slots")
def create_slots(request):
    for hour in sorted([12, 15, 18], reverse=request.is_regressed):
        request.execute_sql(
            "INSERT INTO slots (store_id, starts_at) VALUES (%s, %s)",
            request.parse_json()["store_id"],
            f"2031-03-04T{hour}:00:00Z",
        )
    return {}


def test_case(cluster):
    for store_id in range(4100, 4110):
        cluster.send_request("slots", "POST", "/slots", {"store_id": store_id})
    return cluster.check_unchanged("v2")


case.run_test(test_case)

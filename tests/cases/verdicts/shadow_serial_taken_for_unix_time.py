"""VERDICT-16: in a schema with many sequences, a wrong reference is a match because the IDs
look like Unix times.

Trigger: the schema has 62 sequences, so the last one's shadow range starts near 1,787,000,000,
which is within 400 days of January 2027. The candidate swaps pickup_id and dropoff_id.
Production has PostgreSQL's default wal_level = replica, so there is no change log.
Expected: mismatch ("a wrong reference is a difference").
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/timestamp.rs:80-85 takes any 10-digit number within 400 days of the
capture for a Unix time, and pair.rs:325-347 then tolerates a distance of 60, also in a key
column. Shadow sequences lie between 1.0e9 and 1.8e9.
It depends on the date: the script fails its own check (exit status 2) once that range is more
than 400 days in the past.

--control has only the two sequences.
"""

import os
import sys
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

os.environ.setdefault("WAL_LEVEL", "replica")
OTHER_TABLES = "".join(
    f"CREATE TABLE other_{index} (id serial PRIMARY KEY);"
    for index in range(0 if IS_CONTROL else 60)
)
case = Case(
    settings={"replay.candidate": '"v2"'},
    schema=OTHER_TABLES
    + """
CREATE TABLE deliveries (id serial PRIMARY KEY, pickup_id int, dropoff_id int);
CREATE TABLE waypoints (id serial PRIMARY KEY, street text);
ALTER TABLE deliveries ADD FOREIGN KEY (pickup_id) REFERENCES waypoints, ADD FOREIGN KEY (dropoff_id) REFERENCES waypoints;
""",
    policy="""
[inbound."POST /delivery"]
[table."*"]
keep = ["id", "pickup_id", "dropoff_id"]
""",
)


@case.add_route("POST /delivery")
def create_delivery(request):
    body = request.parse_json()
    rows = request.execute_sql(
        "INSERT INTO waypoints (street) VALUES (%s), (%s) RETURNING id",
        body["pickup"],
        body["dropoff"],
    )
    if request.is_regressed:
        rows.reverse()
    request.execute_sql(
        "INSERT INTO deliveries (pickup_id, dropoff_id) VALUES (%s, %s)",
        rows[0]["id"],
        rows[1]["id"],
    )
    return {}


def test_case(cluster):
    if abs(time.time() - 1_787_000_000) > 399 * 86400:
        sys.exit("the current time is more than 399 days from Unix time 1,787,000,000")
    for index in range(12):
        cluster.send_request(
            "delivery",
            "POST",
            "/delivery",
            {"pickup": f"{index + 1} Mill Lane", "dropoff": f"{index + 40} Harbour Road"},
        )
    return cluster.check_regression()


case.run_test(test_case)

"""VERDICT-17: without a change log, one route's random UUID excuses another route's wrong
reference in the same column.

Trigger: production has PostgreSQL's default wal_level = replica. POST /orders writes its new
UUID to audits.entity. POST /cancel writes the request's order UUID there, which never varies.
The candidate writes the user's UUID instead.
Expected: mismatch. docs/comparison.md measures noise "for each route", and loosens the check
only for that route's requests.
Actual: once POST /orders has been measured, every POST /cancel is a match, and `report --check`
exits with 0.
--control: POST /orders writes a constant UUID.
"""

import os
import time
import uuid

from cluster import IS_CONTROL
from verdict_cluster import Case

os.environ.setdefault("WAL_LEVEL", "replica")
case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE audits (id serial PRIMARY KEY, entity uuid);",
    policy="""
[inbound."POST /orders"]
[inbound."POST /cancel"]
keep = ["request.order_id", "request.user_id"]
[table.audits]
keep = ["id", "entity"]
""",
)


def insert_audit(request, entity):
    request.execute_sql("INSERT INTO audits (entity) VALUES (%s)", str(entity))
    return {}


case.add_route("POST /orders")(
    lambda request: insert_audit(request, uuid.UUID(int=7) if IS_CONTROL else uuid.uuid4())
)
case.add_route("POST /cancel")(
    lambda request: insert_audit(
        request, request.parse_json()["user_id" if request.is_regressed else "order_id"]
    )
)


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("unaffected", "POST", "/orders", {})
    time.sleep(30)
    for _ in range(12):
        cluster.send_request(
            "cancel",
            "POST",
            "/cancel",
            {"order_id": str(uuid.uuid4()), "user_id": str(uuid.uuid4())},
        )
    return cluster.check_regression()


case.run_test(test_case)

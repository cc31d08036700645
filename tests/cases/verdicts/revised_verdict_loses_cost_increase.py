"""CLOCKED-2: a confirmed increase of cost is lost when its request's verdict is revised, and never confirmed again.

Trigger: for a large list, the candidate has 21 statements instead of 1. The first large list is also the route's
first request with late work, which is an equal insert on both sides after 1 s.
Expected: the gate fails.
Cause: `decide_request` discards the first result with its `confirmed_increase`, while `MetricHistory` stays claimed.
With --control, no request has late work.
"""

import contextlib
import os
import threading
import time

import psycopg2

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."GET /items"]
keep = ["query.limit", "response.count"]
[table."*"]
keep = ["id", "row_count"]
""",
    schema="""
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items SELECT generate_series(1, 50);
CREATE TABLE large_lists (id serial PRIMARY KEY, row_count int);
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("GET /items")
def list_items(request):
    limit = int(request.query["limit"])
    rows = request.execute_sql("SELECT id FROM items ORDER BY id LIMIT %s", limit)
    # One connection keeps the CPU time below its limit.
    with contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection:
        for row in rows if request.is_regressed else ():
            connection.cursor().execute("SELECT id FROM items WHERE id = %s", [row["id"]])
    if limit == 20 and not IS_CONTROL:
        arguments = ["INSERT INTO large_lists (row_count) VALUES (%s)", limit]
        threading.Timer(1, request.execute_sql, arguments).start()
    return {"count": len(rows)}


def test_case(cluster):
    for limit in [1] * 3 + [20] + [1] * 8 + [19] * 10:
        cluster.send_request("list", "GET", f"/items?limit={limit}")
        time.sleep(0.2)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    cost = cluster.report["routes"][0]["cost"]["statements"]
    return bool(cost["increase"]) and gate_status == 1, (
        f"expected: an increase, report --check exits 1; actual: {cost}, exits {gate_status}"
    )


case.run_test(test_case)

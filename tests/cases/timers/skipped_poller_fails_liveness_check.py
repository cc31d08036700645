"""TIMERS-4: a correct candidate that checks its worker thread's heartbeat fails the gate.

Trigger:  A worker thread polls a queue in memory every 500 ms, and stores the time of each poll. v2 answers 503 if the
          last poll is more than 2 s ago, which never happens in real time. `GET /menu` queues nothing.
Expected: Every request is a `match`, and `report --check` exits with 0, as with the previous release.
Actual:   v2 answers 503, some requests are `not_reproduced` or `clock`, and `report --check` exits with 1.
Cause:    A quiet window skips the poller of a job (`take_job_timers` in `engine/timer_steps.rs`) for half of
          `call_window`, or without a limit in a repetition, and requests run while that timer is overdue.
--control queues no orders, so the poller is not known as a job's.
Needs psycopg2.
"""

import sys
import threading
import time

from cluster import IS_CONTROL, Request, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE awards (id int PRIMARY KEY);",
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /menu"]
[table.awards]
keep = ["id"]
""",
)
MAX_HEARTBEAT_AGE_SECONDS = 2
order_ids, poll_times = [], [time.monotonic()]


def poll_orders():
    while True:
        time.sleep(0.5)
        poll_times[0] = time.monotonic()
        while order_ids:
            Request.execute_sql(None, "INSERT INTO awards VALUES (%s)", order_ids.pop(0))


@case.add_route("POST /orders")
def create_order(request):
    if not IS_CONTROL:
        order_ids.append(request.parse_json()["id"])
    return {}


@case.add_route("GET /menu")
def get_menu(request):
    is_stalled = time.monotonic() - poll_times[0] > MAX_HEARTBEAT_AGE_SECONDS
    return Response({}, 503 if request.is_regressed and is_stalled else 200)


def test_case(cluster):
    for index in range(60):
        if index < 12:
            cluster.send_request("order", "POST", "/orders", {"id": 1000 + index})
        cluster.send_request("menu", "GET", "/menu")
        time.sleep(0.2)
    match_count = sum(counter["match"] for counter in cluster.replay_traffic("v2").values())
    actual, expected = (match_count, cluster.check_gate()), (len(cluster.labels), 0)
    return actual == expected, f"(matches, gate status) expected: {expected}; actual: {actual}"


if "--serve" in sys.argv:
    threading.Thread(target=poll_orders, daemon=True).start()
case.run_test(test_case)

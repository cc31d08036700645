"""VERDICT-9: a candidate whose process dies after every order passes the gate.

Trigger: the candidate answers, and its process exits with status 1 from a background task 30 ms
later, as a Node.js service does on an unhandled rejection. That is within `call_window`. The
route gets one request a second.
Expected: mismatch ("A candidate's crash or timeout is a mismatch"), or at least a failed gate.
Actual: every request is a match, `report --check` exits with 0, and the report mentions no
crash or restart.
Cause: a crash is seen only as a failed response (crates/diff/src/channel/response.rs:42-54).
`run_maintenance` (replay/src/instance/mod.rs:298-306) only logs the sandbox's `crash_count`; it
becomes neither an effect nor part of the summary.

--control exits before the response.
"""

import os
import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[table.orders]
keep = ["id"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (%s)", request.parse_json()["order_id"])
    if request.is_regressed and IS_CONTROL:
        os._exit(1)
    if request.is_regressed:
        threading.Timer(0.03, os._exit, (1,)).start()
    return {}


def test_case(cluster):
    for order_id in range(7300, 7312):
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id})
        time.sleep(1)
    return cluster.check_regression()


case.run_test(test_case)

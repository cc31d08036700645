"""M11: a request's wrong write matches if a background job updates the same column.

Trigger:  A job of every version increments `counters.value` of one row. Each order of the candidate
          resets that column in another row. The job has a waiver. `--control` resets another
          column.
Expected: No wrong order is a `match`, and the gate fails.
Actual:   They are matches, and the gate passes.
"""

import contextlib
import os
import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

case = Case(
    settings={
        "compare.gate.min_comparisons_per_route": 1,
        "compare.gate.optional_routes": '["GET /menu"]',
        "compare.gate.waiver": '[{ kind = "unowned_rows", name = "counters", reason = "A job" }]',
    },
    environment={"RESET_COLUMN": "maximum" if IS_CONTROL_RUN else "value"},
    schema="""
CREATE TABLE counters (id int PRIMARY KEY, value int, maximum int);
INSERT INTO counters SELECT n, 50, 90 FROM generate_series(1, 9) n;
""",
    policy="""
[inbound."GET /menu"]
[inbound."POST /orders"]
keep = ["request.counter_id"]
[table.counters]
keep = ["id", "value", "maximum"]
""",
)


def run_background_job():
    while True:
        time.sleep(0.1)
        with contextlib.suppress(Exception):
            Request.execute_sql(None, "UPDATE counters SET value = value + 1 WHERE id = 1")


@case.add_route("GET /menu")
def get_menu(request):
    return {}


@case.add_route("POST /orders")
def create_order(request):
    if request.is_regressed:
        request.execute_sql(
            f"UPDATE counters SET {os.environ['RESET_COLUMN']} = 0 WHERE id = %s",
            request.parse_json()["counter_id"],
        )
    return {}


def test_case(cluster):
    cluster.start_run()
    # The job runs in this request's call window, so the worker knows it before the first order.
    cluster.send_request("menu", "GET", "/menu")
    cluster.wait_for_verdicts()
    for counter_id in range(2, 7):
        cluster.send_request("wrong", "POST", "/orders", {"counter_id": counter_id})
    match_count = cluster.finish_run()["wrong"]["match"]
    return {"matches": 0, "gate": 1}, {"matches": match_count, "gate": cluster.check_gate()}


if "--serve" in sys.argv:
    threading.Thread(target=run_background_job, daemon=True).start()
case.run_test(test_case)

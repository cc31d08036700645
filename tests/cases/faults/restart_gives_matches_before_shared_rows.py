"""PROMISE-9: a restarted worker gives matches before it has read the shared rows, so a regression passes.

Trigger:  The candidate stores `dishes.status` in upper case, which a rule accepts. It has no migration. Its
          menu still compares with lower case, so it offers dishes that are sold out. After 45 s of other
          traffic, one session marks dishes as sold out. Once those have verdicts, the worker gets SIGTERM.
          New sessions read each dish, and the worker starts again. Four partitions give it more commits.
Expected: Each read is a mismatch, and the gate fails.
Actual:   The reads match, and the gate passes. Only a later read of the same dish is a mismatch.
Cause:    A new engine executes requests while `follow_commits` (crates/replay/src/engine/difference_feed.rs)
          still reads the last 15 minutes of commits, 64 in each poll. Until a table has an imported row,
          `check_late_rows` (engine/request/late_rows.rs) lets a match on it pass without any wait.
Control:  The worker keeps running.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Case

DISH_IDS = range(71000, 71012)
case = Case(
    schema="""
CREATE TABLE dishes (id int PRIMARY KEY, status text DEFAULT 'available');
INSERT INTO dishes SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.is_offered"]
inbound."GET /dishes/{id}".keep = ["path.id"]
inbound."POST /dishes/{id}/shortage".keep = ["path.id"]
table.dishes.keep = ["id", "status"]
""",
    settings={
        "replay.sandboxes_per_shard": 4,
        "compare.rule": '[{ action = "accept", field = "*dishes.status", reason = "Upper case" }]',
    },
)


@case.add_route("POST /dishes/{id}/shortage")
def mark_sold_out(request):
    status = "SOLD_OUT" if request.is_regressed else "sold_out"
    statement = "UPDATE dishes SET status = %s WHERE id = %s"
    request.execute_sql(statement, status, request.path_parameters["id"])
    return {}


@case.add_route("GET /dishes/{id}")
def get_dish(request):
    statement = "SELECT status <> 'sold_out' AS is_offered FROM dishes WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for _ in range(1000):
        cluster.send_request("poll", "GET", "/dishes/71099")
        time.sleep(0.04)
    for dish_id in DISH_IDS:
        cluster.send_request("write", "POST", f"/dishes/{dish_id}/shortage", session="cook")
    cluster.wait_for_verdicts()
    time.sleep(2)
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
    for dish_id in DISH_IDS:
        cluster.send_request("read", "GET", f"/dishes/{dish_id}")
    time.sleep(4)
    if not IS_CONTROL_RUN:
        cluster.start_node("worker", "worker-1")
    cluster.wait_for_verdicts()
    exit_status = cluster.check_gate()
    time.sleep(8)
    cluster.send_request("later_read", "GET", f"/dishes/{DISH_IDS[0]}")
    outcomes = cluster.finish_run()
    return ({"mismatch": len(DISH_IDS)}, 1), (dict(outcomes["read"]), exit_status)


case.run_test(test_case)

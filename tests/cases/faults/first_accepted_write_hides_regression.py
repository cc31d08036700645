"""PROMISE-6: other partitions do not wait for a table's first accepted write, so a regression matches.

Trigger:  The candidate stores `dishes.status` in upper case, which a rule accepts. It has no migration. Its
          menu still compares with lower case, so it offers dishes that are sold out. One session marks dishes
          as sold out, and another then reads each. The run has four partitions, and no fault.
Expected: Each read is a mismatch, and the gate fails.
Actual:   The two sessions are in different partitions. In the live run the first reads match. In a replay
          of its range all do, and the gate passes.
Cause:    `check_late_rows` (crates/replay/src/engine/request/late_rows.rs) returns for a match unless
          `has_read_shared_table`, which without a migration needs a row that has been imported already.
          `choose_rows` (request/session_rows.rs) limits the lead only from then on too. The first difference
          needs 8 rounds, so the other partitions pass it by any amount of recorded time.
Control:  The run has one partition.
"""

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
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 4,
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


def replay_reads(cluster):
    return dict(cluster.count_outcomes()["read"]), cluster.check_gate()


def test_case(cluster):
    cluster.start_run()
    for dish_id in DISH_IDS:
        cluster.send_request("write", "POST", f"/dishes/{dish_id}/shortage", session="cook")
        time.sleep(1)
        cluster.send_request("read", "GET", f"/dishes/{dish_id}", session="guest")
    cluster.run_command("run", "stop", "--wait")
    live = replay_reads(cluster)
    cluster.start_run("--range-of", "1", "--wait")
    return [({"mismatch": len(DISH_IDS)}, 1)] * 2, [live, replay_reads(cluster)]


case.run_test(test_case)

"""TIMELINE-3: a wrong total that includes a new column is `state`, and the gate passes.

Trigger: the candidate's migration adds `orders.tip_cents`, which it adds to each total and nothing writes. It also
charges a wrong fee for large orders, which are 5% of the requests. The cluster has the default two shards.
Cause: `check_unknown_rows` (crates/replay/src/engine/request/unknown_rows.rs) withholds a mismatch whose values change
with the column. `state` only counts against coverage, although the candidate alone differed.
With --control, the total does not include the column.
"""

import json
import os

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE orders ADD tip_cents int NOT NULL DEFAULT 0")
"""
case = Case(
    policy="""
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total_cents"]
[table.orders]
keep = ["id", "subtotal_cents"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, subtotal_cents int);
INSERT INTO orders SELECT id, CASE WHEN id % 20 = 0 THEN 9000 ELSE 1500 END FROM generate_series(1000, 1099) AS id;
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "cluster.shard_count": 2,
    },
    environment={"ADDS_TIP": str(int(not IS_CONTROL_RUN))},
)


@case.add_route("GET /orders/{id}")
def get_order(request):
    row = request.execute_sql("SELECT * FROM orders WHERE id = %s", request.path_parameters["id"])[
        0
    ]
    subtotal = row["subtotal_cents"]
    tip = row.get("tip_cents", 0) if os.environ["ADDS_TIP"] == "1" else 0
    return {"total_cents": subtotal + tip + (299 if subtotal < 5000 or request.is_regressed else 0)}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(1000, 1100):
        cluster.send_request("correct" if order_id % 20 else "wrong", "GET", f"/orders/{order_id}")
    cluster.finish_run()
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)

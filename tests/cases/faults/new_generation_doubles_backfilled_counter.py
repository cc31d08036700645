"""LEDGER-5: a new generation adds the candidate's earlier increments to a counter that its migration has backfilled.

Trigger:  The candidate's migration adds `totals` and backfills it from `kitchens.order_count`. The candidate increments
          both with each order, and reads `totals`. That is correct. After 3 orders for each kitchen, a generation is cut,
          as on every schedule. New sessions read the counts. There is no fault. With `--column`, the counter is an
          added column of `kitchens`.
Expected: Each read matches with 3 orders.
Actual:   The candidate reads 6. Each read is a mismatch for the rest of the run, and the gate fails.
Cause:    The migration runs again on the new generation, so its backfill has the earlier orders. The engine then imports
          all shared differences, also those before the snapshot (`add_attachment` in
          crates/replay/src/engine/difference_feed/queue.rs). `may_be_backfilled` (restoration/resolver.rs) covers only
          inserts, so an increment is added to the backfilled value.
Control:  No generation is cut.
"""

import json
import os
import sys
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

HAS_COLUMN = "--column" in sys.argv or os.environ.get("HAS_COLUMN") == "True"
STATEMENTS = (
    "ALTER TABLE kitchens ADD total int; UPDATE kitchens SET total = order_count"
    if HAS_COLUMN
    else "CREATE TABLE totals (id int PRIMARY KEY, total int);"
    " INSERT INTO totals SELECT id, order_count FROM kitchens"
)
MIGRATION = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("{STATEMENTS}")
"""
TABLE = "kitchens" if HAS_COLUMN else "totals"
RULE_FIELD = "*kitchens.total*" if HAS_COLUMN else "*totals*"
KITCHEN_IDS = range(71000, 71010)
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, order_count int DEFAULT 0);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.total"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."POST /kitchens/{id}/orders".keep = ["path.id"]
table.kitchens.keep = ["id", "order_count"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": f'[{{ action = "accept", field = "{RULE_FIELD}", reason = "Added" }}]',
        "compare.gate.waiver": '[{ kind = "migration_data", name = "kitchens", side = "candidate", reason = "Backfill" }]',
    },
    environment={"HAS_COLUMN": str(HAS_COLUMN)},
)


@case.add_route("POST /kitchens/{id}/orders")
def add_order(request):
    statement = "UPDATE kitchens SET order_count = order_count + 1 WHERE id = {0}"
    if request.is_regressed:
        statement += f"; UPDATE {TABLE} SET total = total + 1 WHERE id = {{0}}"
    request.execute_sql(statement.format(int(request.path_parameters["id"])))
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    source = f"total FROM {TABLE}" if request.is_regressed else "order_count AS total FROM kitchens"
    return request.execute_sql(f"SELECT {source} WHERE id = %s", request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for kitchen_id in [*KITCHEN_IDS] * 3:
        cluster.send_request("order", "POST", f"/kitchens/{kitchen_id}/orders")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
    # A new session starts the generation's executors, and later ones use them.
    deadline = time.monotonic() + (0 if IS_CONTROL_RUN else 120)
    while "2 is ready" not in cluster.read_node_output("worker", "worker-1"):
        if time.monotonic() > deadline:
            break
        cluster.send_request("start", "GET", "/kitchens/71099")
        time.sleep(1)
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}")
    outcomes = cluster.finish_run()
    return ({"match": len(KITCHEN_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

"""HISTORY-22: without a change log, a session loses the writes of its routes that need a private database.

Trigger:  Generations have no change log. One route uses a temporary table, so it gets private databases. It sets a cart's
          total, and the candidate also sets a wrong fee. The sessions read both columns. Nothing fails, unless
          --restart restarts the worker before the reads.
Expected: Each read of the total matches, and each read of the fee is a mismatch (P4).
Actual:   The reads of the fee match. Both sides then lack the write, and the reads of the total are inconclusive.
Cause:    `repeat_requests` (crates/replay/src/engine/request/repetition.rs) ignores `ReplayError::Fallback`, so it skips
          that request. `try_history` takes the repetition without the write as better, since the sides are equal there.
Control:  The route uses no temporary table.
"""

import os
import signal
import sys

from node_cluster import IS_CONTROL_RUN, Case

CART_IDS = range(71000, 71003)
USES_TEMPORARY_TABLE = not IS_CONTROL_RUN and os.environ.get("USES_TEMPORARY_TABLE") != "0"
case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, total int, fee int);
INSERT INTO carts SELECT id, 0, 0 FROM generate_series(71000, 71002) id;
""",
    policy="""
shared.keep = ["body.total", "body.fee"]
inbound."POST /carts/{id}".keep = ["path.id"]
inbound."GET /carts/{id}/{column}".keep = ["path.id", "path.column"]
table.carts.keep = ["id", "total", "fee"]
""",
    snapshot_method="copy",
    environment={"USES_TEMPORARY_TABLE": str(int(USES_TEMPORARY_TABLE))},
)


@case.add_route("POST /carts/{id}")
def update_cart(request):
    statement = "CREATE TEMPORARY TABLE lines (price int) ON COMMIT DROP;" * USES_TEMPORARY_TABLE
    statement += "UPDATE carts SET total = 450, fee = %s WHERE id = %s"
    request.execute_sql(statement, 90 * request.is_regressed, request.path_parameters["id"])
    return {}


@case.add_route("GET /carts/{id}/{column}")
def get_column(request):
    [row] = request.execute_sql("SELECT * FROM carts WHERE id = %s", request.path_parameters["id"])
    return {request.path_parameters["column"]: row[request.path_parameters["column"]]}


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS:
        cluster.send_request("write", "POST", f"/carts/{cart_id}", {}, session=cart_id)
    cluster.wait_for_verdicts()
    if "--restart" in sys.argv:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    for column in ("fee", "total"):
        for cart_id in CART_IDS:
            cluster.send_request(column, "GET", f"/carts/{cart_id}/{column}", session=cart_id)
    outcomes = cluster.finish_run()
    expected = {"fee": {"mismatch": len(CART_IDS)}, "total": {"match": len(CART_IDS)}}
    return expected, {label: dict(outcomes[label]) for label in expected}


case.run_test(test_case)

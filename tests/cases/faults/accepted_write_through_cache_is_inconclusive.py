"""LEDGER-9: each update of a correct write-through cache in Redis is inconclusive, although a rule accepts it.

Trigger:  The candidate caches a kitchen's order count in Redis as it reads it, and an `accept` rule covers that key. Another
          session's order updates the cached value with `SET XX`. That is correct. There is one partition, and no fault.
Expected: Each order matches, and the gate passes.
Actual:   Each order is `inconclusive` as `state`, and the gate fails for lack of conclusive verdicts.
Cause:    `check_unequal_keys` (crates/replay/src/engine/request/shared_keys.rs) withholds a mismatch that needs another
          session's key without testing `is_accepted`, as `check_cached_keys` does.
Control:  The session that has read the count also orders.
"""

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

KITCHEN_IDS = range(71000, 71012)
case = RedisCase(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, order_count int DEFAULT 0);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.total"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."POST /kitchens/{id}/orders".keep = ["path.id"]
table.kitchens.keep = ["id", "order_count"]
redis."cached:{id}".keep = ["key.id", "value"]
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "*cached:*", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/orders")
def add_order(request):
    kitchen_id = request.path_parameters["id"]
    statement = "UPDATE kitchens SET order_count = order_count + 1 WHERE id = %s RETURNING *"
    [row] = request.execute_sql(statement, kitchen_id)
    if request.is_regressed:
        call_redis("SET", f"cached:{kitchen_id}", row["order_count"], "XX")
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    kitchen_id = request.path_parameters["id"]
    total = call_redis("GET", f"cached:{kitchen_id}") if request.is_regressed else None
    if total is None:
        [row] = request.execute_sql("SELECT order_count FROM kitchens WHERE id = %s", kitchen_id)
        total = row["order_count"]
        if request.is_regressed:
            call_redis("SET", f"cached:{kitchen_id}", total)
    return {"total": int(total)}


def test_case(cluster):
    cluster.start_run()
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}", session=kitchen_id)
    cluster.wait_for_verdicts()
    for kitchen_id in KITCHEN_IDS:
        session = kitchen_id if IS_CONTROL_RUN else None
        cluster.send_request("order", "POST", f"/kitchens/{kitchen_id}/orders", session=session)
    outcomes = cluster.finish_run()
    return ({"match": len(KITCHEN_IDS)}, 0), (dict(outcomes["order"]), cluster.check_gate())


case.run_test(test_case)

"""FOLLOWUP-4: a candidate that never invalidates its new Redis cache matches, if its writer reads that cache.

Trigger:  The candidate caches a kitchen's order count as it reads it. An order looks at the cached value, and neither updates
          nor deletes it. A session reads the count, the worker restarts, another session orders, and the first one reads
          again. With `--partitions`, there are two shards and no fault.
Expected: No read after the order matches, and the gate fails.
Control:  One partition, and no restart.
"""

import sys

from node_cluster import IS_CONTROL_RUN
from redis_nodes import RedisCase, call_redis

HAS_PARTITIONS = "--partitions" in sys.argv and not IS_CONTROL_RUN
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
        "cluster.shard_count": 2 if HAS_PARTITIONS else 1,
        "compare.rule": '[{ action = "accept", field = "*cached:*", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/orders")
def add_order(request):
    kitchen_id = request.path_parameters["id"]
    statement = "UPDATE kitchens SET order_count = order_count + 1 WHERE id = %s RETURNING *"
    request.execute_sql(statement, kitchen_id)
    if request.is_regressed:
        call_redis("GET", f"cached:{kitchen_id}")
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


def send_reads(cluster, label):
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request(label, "GET", f"/kitchens/{kitchen_id}", session=kitchen_id)


def test_case(cluster):
    cluster.start_run()
    send_reads(cluster, "fill")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN and not HAS_PARTITIONS:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("order", "POST", f"/kitchens/{kitchen_id}/orders")
    cluster.wait_for_verdicts()
    send_reads(cluster, "read")
    outcomes = cluster.finish_run()
    return (0, 1), (outcomes["read"]["match"], cluster.check_gate())


case.run_test(test_case)

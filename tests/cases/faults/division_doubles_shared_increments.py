"""PROMISE-4: the division of a live run's partitions applies some of the candidate's writes twice.

Trigger:  The candidate's migration adds `totals`, whose row the candidate increments with each order, and
          reads in place of `kitchens.order_count`. That is correct. The cluster has two shards, and orders
          arrive faster than the run replays them, so the controller divides its partitions. After the last
          order, new sessions read the counts. There is no fault. The workers need 4 cores.
Expected: Each read matches.
Actual:   The candidate reads more orders than there were. Those reads are mismatches for the rest of the
          generation, and the gate fails.
Cause:    Other shards' partitions import the uncommitted differences in a partition's notices. A division ends
          that partition at its cursor, and `set_cursors` (crates/replay/src/engine/notices.rs) then forgets
          which differences it has imported. The new partitions execute those requests again, and their
          differences are imported once more.
Control:  `replay.sandboxes_per_shard = 1`, which prevents the division.
"""

import hashlib
import json
import os
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, HarnessError

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "CREATE TABLE totals (kitchen_id int PRIMARY KEY, order_count int);"
        "INSERT INTO totals SELECT id, order_count FROM kitchens")
"""
KITCHEN_IDS = range(71000, 71040)
REQUEST_RATE, TRAFFIC_SECONDS = 110, 20
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, order_count int DEFAULT 0);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.total"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."GET /menus/{id}".keep = ["path.id"]
inbound."POST /kitchens/{id}/orders".keep = ["path.id"]
table.kitchens.keep = ["id", "order_count"]
""",
    settings={
        "cluster.shard_count": 2,
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 0,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*totals*", reason = "Added" }]',
    },
    worker_count=2,
)


@case.add_route("POST /kitchens/{id}/orders")
def add_order(request):
    statement = "UPDATE kitchens SET order_count = order_count + 1 WHERE id = {0}"
    if request.is_regressed:
        statement += "; UPDATE totals SET order_count = order_count + 1 WHERE kitchen_id = {0}"
    request.execute_sql(statement.format(int(request.path_parameters["id"])))
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    source = "totals WHERE kitchen_id" if request.is_regressed else "kitchens WHERE id"
    statement = f"SELECT order_count AS total FROM {source} = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


@case.add_route("GET /menus/{id}")
def get_menu(request):
    """Both sides need more CPU time than production, which stands for its further instances."""
    if "SERVICE_VERSION" in os.environ:
        hashlib.pbkdf2_hmac("sha256", b"menu", b"salt", 80_000)
    return {}


def test_case(cluster):
    cluster.start_run()
    start_time = time.monotonic()
    for index in range(REQUEST_RATE * TRAFFIC_SECONDS):
        time.sleep(max(0, start_time + index / REQUEST_RATE - time.monotonic()))
        kitchen_id = KITCHEN_IDS[index // 3 % len(KITCHEN_IDS)]
        if index % 3:
            cluster.send_request("menu", "GET", f"/menus/{kitchen_id}")
        else:
            cluster.send_request("order", "POST", f"/kitchens/{kitchen_id}/orders")
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}")
    cluster.wait_for_verdicts()
    outcomes = cluster.finish_run()
    division_count = cluster.read_node_output("controller", "controller-1").count("dividing")
    if bool(division_count) == IS_CONTROL_RUN:
        raise HarnessError(f"division_count is {division_count}")
    return ({"match": len(KITCHEN_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

"""LEDGER-10: a follower that reconnects while it is cut off from the log dates commits late, and their writes are lost.

Trigger:  The snapshot node is cut off from the log nodes for 4.5 s, and its replication connection breaks meanwhile. Orders
          arrive in that time. The correct candidate also counts them in an added table. Later, sessions read the counts.
          The backlog must arrive before the sampler's second sample, so the partition is repeated 8 times.
Expected: Each order and each read matches.
Actual:   The orders are `state`, and the candidate's increments are discarded. Each later read is a mismatch.
Cause:    `Sampler::start` (crates/snapshot/src/follower/sampler.rs) accepts a first reading of cluster time that took
          seconds, and the backlog is dated with the middle of those bounds. The commits get a `time_error` that covers
          this, but the search for counterparts (crates/replay/src/engine/request/state_search.rs) ends at `call_window`
          without it. `list_uncommitted_effects` (request/whole_transactions.rs) then takes the writes for uncommitted.
Control:  The connection breaks without the partition.
"""

import json
import subprocess
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "CREATE TABLE totals (id int PRIMARY KEY, total int);"
        "INSERT INTO totals SELECT id, order_count FROM kitchens")
"""
SNAPSHOT_GROUP_ID, PARTITION_SECONDS, PARTITION_COUNT = 5000, 4.5, 8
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
        "compare.rule": '[{ action = "accept", field = "*totals*", reason = "Added" }]',
    },
)


@case.add_route("POST /kitchens/{id}/orders")
def add_order(request):
    statement = "UPDATE kitchens SET order_count = order_count + 1 WHERE id = {0}"
    if request.is_regressed:
        statement += "; UPDATE totals SET total = total + 1 WHERE id = {0}"
    request.execute_sql(statement.format(int(request.path_parameters["id"])))
    return {}


@case.add_route("GET /kitchens/{id}")
def get_kitchen(request):
    source = "total FROM totals" if request.is_regressed else "order_count AS total FROM kitchens"
    return request.execute_sql(f"SELECT {source} WHERE id = %s", request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    ports = ", ".join(str(cluster.ports[name]) for name in cluster.logs)
    rule = f"meta skgid {SNAPSHOT_GROUP_ID} tcp dport {{ {ports} }} drop;" * (not IS_CONTROL_RUN)
    chain = f"chain output {{ type filter hook output priority 0; {rule} }};"
    for _ in range(PARTITION_COUNT):
        subprocess.run(["nft", f"table ip cut {{ {chain} }}"], check=True)
        cluster.execute_sql("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
        for kitchen_id in KITCHEN_IDS:
            target = f"/kitchens/{kitchen_id}/orders"
            cluster.send_request("order", "POST", target, session=kitchen_id)
        time.sleep(PARTITION_SECONDS)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        time.sleep(3)
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}", session=kitchen_id)
    outcomes = cluster.finish_run()
    actual = [dict(outcomes[label]) for label in ("order", "read")]
    expected = [{"match": len(KITCHEN_IDS) * count} for count in (PARTITION_COUNT, 1)]
    return (expected, 0), (actual, cluster.check_gate())


def prepare_cluster(cluster):
    cluster.node_options["snapshot", None] = {"group": SNAPSHOT_GROUP_ID}


case.run_test(test_case, prepare_cluster)

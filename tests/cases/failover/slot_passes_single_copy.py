"""L2: production may recycle WAL whose changes are only on the snapshot node's disk.

Trigger:  Two of the three log nodes are down while production commits.
Expected: The slot stays before that commit and `status` says why, until they have returned.
Actual:   The slot passes the commit within 2 s.
Cause:    The follower confirmed each position that it had applied.
Control:  Only one log node is down, so the slot is expected to pass the commit.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until
from state_loss import SCHEMA, wait_for_confirmation

OUTAGE_SECONDS = 8


def test_case(cluster: Cluster) -> tuple[object, object]:
    wait_for_confirmation(cluster)
    names = ["log-3"] if IS_CONTROL_RUN else ["log-2", "log-3"]
    for name in names:
        cluster.stop_node("log", name)
    cluster.execute_sql("UPDATE accounts SET balance = 5")
    position = cluster.execute_sql("SELECT pg_current_wal_flush_lsn()").strip()
    query = f"SELECT 1 FROM pg_stat_replication WHERE write_lsn >= '{position}'"
    wait_until(lambda: cluster.execute_sql(query), "the follower to receive the commit")
    time.sleep(OUTAGE_SECONDS)
    query = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn < '{position}'"
    is_retained = bool(cluster.execute_sql(query))
    if is_retained:
        wait_until(lambda: "is not durable" in cluster.call_command("status").stdout, "the problem")
    for name in names:
        cluster.start_node("log", name)
    wait_for_confirmation(cluster)
    return {"is_retained": not IS_CONTROL_RUN}, {"is_retained": is_retained}


Case(schema=SCHEMA, policy='[table."*"]\nkeep = ["id"]').run_test(test_case)

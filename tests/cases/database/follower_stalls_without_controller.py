"""TABLE-3: with a lease that only the controller renews, its outage stalls the change log.

Trigger:  the only controller is down for 8 s, and production then commits a row.
Expected: the follower confirms that row, since the shards confirm its policy.
Control:  the controller stays up.
"""

import time

from database_cluster import execute_statement
from node_cluster import IS_CONTROL_RUN, Case

case = Case(schema="CREATE TABLE dishes (id int PRIMARY KEY)", policy='[inbound."GET /dishes"]')


def test_case(cluster):
    if not IS_CONTROL_RUN:
        cluster.stop_node("controller", "controller-1")
    time.sleep(8)
    execute_statement(cluster.database_url, "INSERT INTO dishes VALUES (1)")
    [(position,)] = execute_statement(cluster.database_url, "SELECT pg_current_wal_lsn()")
    query = "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= %s"
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        if execute_statement(cluster.database_url, query, [position]):
            return "confirmed", "confirmed"
        time.sleep(0.2)
    return "confirmed", "not confirmed after 60 s"


case.run_test(test_case)

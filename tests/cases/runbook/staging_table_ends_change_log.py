"""RECHECK-3: a staging table ends the change log, if a partition was created during its transaction.

Trigger:  An import creates, fills and drops a staging table in one transaction. Meanwhile, production creates
          the next partition of another table. Nothing is renamed.
Expected: The follower adds the partition, skips the dropped table, and its log continues (DB-15).
Actual:   It diverges, since the partition "has had another name", and production is read again.
Cause:    `RENAME_QUERY` (crates/snapshot/src/follower/stream/migrate.rs) takes every row type that is newer than the
          import's transaction ID for a renamed one. `creator_ids` excuses a new table only until it is adopted.
Control:  The partition is created before the import begins.

It needs psycopg2.
"""

import contextlib
import time

import psycopg2

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

case = Case(
    schema="""
    CREATE TABLE prices (id int PRIMARY KEY, cents int);
    CREATE TABLE events (day int PRIMARY KEY) PARTITION BY RANGE (day);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2);
    """,
    policy="""
    table."*".keep = ["id", "cents", "day"]
    """,
)


def add_partition(cluster: Cluster) -> None:
    cluster.execute_sql("CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (2) TO (3)")
    cluster.execute_sql("INSERT INTO events VALUES (2)")
    wait_until(lambda: "has repeated" in cluster.read_node_output("snapshot"), "the new partition")
    cluster.execute_sql("INSERT INTO events VALUES (1)")
    time.sleep(2)


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    if IS_CONTROL_RUN:
        add_partition(cluster)
    with contextlib.closing(psycopg2.connect(cluster.database_url)) as connection, connection:
        cursor = connection.cursor()
        cursor.execute("CREATE TABLE staging AS SELECT 7100 AS id, 425 AS cents")
        if not IS_CONTROL_RUN:
            add_partition(cluster)
        cursor.execute("INSERT INTO prices SELECT * FROM staging; DROP TABLE staging")
    time.sleep(6)
    output = cluster.read_node_output("snapshot")
    print(output)
    return {"has_diverged": False}, {"has_diverged": "has diverged" in output}


case.run_test(check_change_log)

"""DATABASE-10: DB-19 ("a stalled slot cannot fill the disk"), DB-20: the follower keeps its
slot after the WAL limit is removed.

Trigger:  max_slot_wal_keep_size is reset in production while the node follows (a reload, as
when a managed parameter
          group is replaced). Two further generations are cut. Then the snapshot node is paused,
          and production writes.
Expected: "A precondition stops holding: generations are copied without the follower", so there
is no slot, and
          production's WAL stays near max_wal_size.
Actual:   the follower and its slot stay, nothing is logged, and production retains all WAL
while the node is paused.
Cause:    crates/snapshot/src/generator.rs:118-128 checks the preconditions only if there is no
follower. The periodic
          check (follower/mod.rs:296-304) reads only the schema, and sample.sql only
          synchronous_standby_names.
Control:  the limit stays at 64MB.
"""

import os
import signal
import sys

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase

MAX_EXPECTED_WAL_MEBIBYTES = 200
case = DatabaseCase(
    schema="CREATE TABLE orders (id int PRIMARY KEY, note text);",
    policy="""
[inbound."GET /health"]
[table.orders]
keep = ["id"]
""",
    server_parameters={
        "wal_level": "logical",
        "max_slot_wal_keep_size": "64MB",
        "max_wal_size": "64MB",
        "min_wal_size": "32MB",
    },
    settings={"database.snapshot.min_interval": '"2s"', "database.snapshot.interval": '"8s"'},
)


def test_case(cluster):
    if not cluster.execute_in_production("SELECT slot_name FROM pg_replication_slots"):
        sys.exit("production is not followed")
    if not IS_CONTROL:
        cluster.execute_in_production("ALTER SYSTEM SET max_slot_wal_keep_size = -1")
        cluster.execute_in_production("SELECT pg_reload_conf()")
    last_id = cluster.list_generations()[-1]["id"]
    wait_until(
        lambda: cluster.list_generations()[-1]["id"] >= last_id + 3,
        "three further generations",
        180,
    )
    process_id = cluster.get_snapshot_process_id()
    os.kill(process_id, signal.SIGSTOP)
    try:
        for order_id in range(30):
            cluster.execute_in_production(
                "INSERT INTO orders VALUES (%s, 'paid'); SELECT pg_switch_wal()", (order_id,)
            )
        for _ in range(2):
            cluster.execute_in_production("CHECKPOINT")
        [(wal_mebibytes,)] = cluster.execute_in_production(
            "SELECT sum(size)::bigint >> 20 FROM pg_ls_waldir()"
        )
        slots = cluster.execute_in_production(
            "SELECT slot_name, wal_status FROM pg_replication_slots"
        )
    finally:
        os.kill(process_id, signal.SIGCONT)
    return (
        wal_mebibytes <= MAX_EXPECTED_WAL_MEBIBYTES,
        f"expected: at most {MAX_EXPECTED_WAL_MEBIBYTES} MiB of WAL after 480 MiB were written; actual: {wal_mebibytes} MiB, slots {slots}",
    )


case.run_test(test_case)

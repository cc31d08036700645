"""SLOT-1: a new cluster drops the replication slot of a stopped cluster on the same database.

Trigger:  Production has a slot with the default `slot_name`, as a stopped cluster leaves it. A new cluster starts,
          and its snapshot node restarts. Then the operator drops the slot.
Expected: The slot stays where it was, the node names it, and no generation is cut. After the drop, the follower loads.
Actual:   The new cluster replaces the slot, which ends the other cluster's change log.
Cause:    `Follower::load` dropped any slot with the configured name.

It needs psycopg2.
"""

import signal

from node_cluster import Case, Cluster, wait_until

POSITION_QUERY = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots"

case = Case(
    schema="CREATE TABLE customers (id int PRIMARY KEY);",
    policy='table.customers.keep = ["id"]\n',
    settings={"database.snapshot.min_interval": '"1s"'},
)
initial_positions = []


def create_foreign_slot(cluster: Cluster) -> None:
    start_nodes = cluster.start_nodes

    def start_nodes_beside_slot() -> None:
        cluster.execute_sql(
            "SELECT pg_create_logical_replication_slot('shadowtee', 'test_decoding')"
        )
        initial_positions.append(cluster.execute_sql(POSITION_QUERY))
        # The harness would wait for a generation.
        schema, case.schema = case.schema, None
        start_nodes()
        case.schema = schema

    cluster.start_nodes = start_nodes_beside_slot


def check_slot(cluster: Cluster) -> tuple[object, object]:
    def is_slot_kept() -> bool:
        return [cluster.execute_sql(POSITION_QUERY)] == initial_positions

    for _ in range(2):
        (cluster.directory / "snapshot-None.log").write_text("")
        cluster.start_node("snapshot")
        wait_until(
            lambda: "did not create" in cluster.read_node_output("snapshot") or not is_slot_kept(),
            "the first load",
        )
        cluster.stop_node("snapshot", number=signal.SIGTERM)
    was_kept = is_slot_kept() and not cluster.list_generations()
    cluster.execute_sql("SELECT pg_drop_replication_slot('shadowtee')")
    cluster.start_node("snapshot")
    wait_until(cluster.list_generations, "the first generation", interval_seconds=0.3)
    wait_until(
        lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 30, 0.5
    )
    return (True, True), (was_kept, bool(cluster.execute_sql(POSITION_QUERY)))


case.run_test(check_slot, create_foreign_slot)

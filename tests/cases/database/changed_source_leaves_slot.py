"""SOURCE-5: DB-19, DB-21: a change of `source_url` leaves the replication slot in production.

Trigger:  The operator moves `database.source_url` from the primary to its standby, restarts the
          nodes, and later runs `teardown --yes`.
Expected: The primary has no slot.
Actual:   The slot stays, inactive. It retains WAL and holds back the vacuum of the catalogs.
Cause:    `snapshots/.slot` has only the slot's name. `drop_recorded_slot`
          (crates/snapshot/src/follower/slot.rs) finds none at the new address, and deletes it.
Control:  `source_url` is unchanged.
"""

from database_cluster import IS_CONTROL, DatabaseCase
from standby import READER_ROLE, Standby, set_source_port

case = DatabaseCase(
    schema=READER_ROLE + "CREATE TABLE orders (id int PRIMARY KEY);",
    policy='[inbound."GET /health"]\n[table.orders]\nkeep = ["id"]\n',
)


def test_case(cluster):
    standby = Standby(cluster)
    cluster.stop_shadow()
    if not IS_CONTROL:
        set_source_port(cluster, standby.port)
    cluster.start_shadow_or_exit()
    cluster.stop_shadow()
    cluster.run_process("teardown", "--yes")
    slots = cluster.execute_in_production("SELECT slot_name, active FROM pg_replication_slots")
    return not slots, f"expected: no slot on the primary; actual: {slots}"


case.run_test(test_case)

"""DATABASE-16: DB-21 ("`teardown --yes` drops the slot"), OPS-19: a stop while production does
not answer leaves a slot that nothing drops.

Trigger:  while the follower is being loaded, production stops answering new connections (its
postmaster is paused; a
          network outage does the same). The operator presses Ctrl-C. Production recovers, and
          the operator runs `teardown --yes`.
Expected: production has no replication slot afterwards, or `teardown` fails and says so.
Actual:   `teardown --yes` exits with 0, and the inactive slot stays, retaining WAL and holding
back catalog vacuum.
Cause:    the cancelled load deletes snapshots/.follower at once.
crates/snapshot/src/generator.rs:153-170 creates it again,
          as the marker of a remaining slot, only after the attempt to drop the slot has failed
          (connect timeout: 30 s), and `up` kills the node after 10 s
          (crates/shadowtee/src/commands/up/nodes.rs:19). Without the marker,
          crates/shadowtee/src/commands/teardown.rs:59-60 does not ask production.
Control:  production keeps answering.
"""

import signal
import subprocess

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase

case = DatabaseCase(
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, note text);
INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, 500000) id;
""",
    policy="""
[inbound."GET /health"]
[table.orders]
keep = ["id"]
""",
)


def test_case(cluster):
    def list_slots():
        return cluster.execute_in_production(
            "SELECT slot_name FROM pg_replication_slots WHERE NOT active"
        )

    process = cluster.start_process(
        [cluster.binary, "up"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    wait_until(list_slots, "the replication slot", 120)
    try:
        if not IS_CONTROL:
            cluster.database_process.send_signal(signal.SIGSTOP)
        process.send_signal(signal.SIGINT)
        print(process.communicate()[1], end="")
    finally:
        cluster.database_process.send_signal(signal.SIGCONT)
    print(cluster.run_command("teardown", "--yes"), end="")
    slots = list_slots()
    return not slots, f"expected: no replication slot after `teardown --yes`; actual: {slots}"


case.run_test(test_case, starts_shadow=False)

"""DATABASE-12: if production restarts while the follower is loaded again, nothing is cut until
the next `interval` (24 h).

Trigger:  a schema change makes the follower diverge. During the reload, production's server
restarts, and is down for 3 s.
Expected: after `min_interval` (2 s here) the node tries again, and cuts a generation with the
new schema and a change log.
Actual:   it never tries again. The newest generation has the old schema and an ended change
log, and `status` shows no
          problem.
Cause:    crates/snapshot/src/generator.rs:99 clears has_diverged as soon as copy_follower
returns None, which it does
          after a failed load, before the copy that replaces it has succeeded. The retry in
          crates/shadowtee/src/commands/snapshot/serve.rs then finds no reason to cut. If that
          copy does succeed, it has no change log, and the follower is not loaded for an
          `interval` either.
Control:  production does not restart.
"""

import signal
import sys
import time

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase

OBSERVATION_SECONDS = 90
case = DatabaseCase(
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, note text);
INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, 300000) id;
""",
    policy="""
[inbound."GET /health"]
[table.orders]
keep = ["id"]
""",
    settings={"database.snapshot.min_interval": '"2s"'},
)


def test_case(cluster):
    first = cluster.list_generations()[-1]
    if not cluster.has_change_log(first):
        sys.exit("production is not followed")
    cluster.execute_in_production("ALTER TABLE orders RENAME note TO remark")
    wait_until(lambda: "diverged" in cluster.read_shadow_log(), "the follower to diverge", 60)
    query = "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'shadowtee%' AND query LIKE 'COPY%'"
    wait_until(lambda: cluster.execute_in_production(query), "the reload to copy rows", 60)
    if not IS_CONTROL:
        cluster.database_process.send_signal(signal.SIGINT)
        cluster.database_process.wait()
        time.sleep(3)
        cluster.database_process = cluster.start_server("postgres", cluster.ports["database"])

    def list_new_generations():
        return [
            (found["id"], cluster.has_change_log(found)) for found in cluster.list_generations()[1:]
        ]

    deadline = time.monotonic() + OBSERVATION_SECONDS
    while not any(has_log for _, has_log in list_new_generations()) and time.monotonic() < deadline:
        time.sleep(1)
    print(cluster.read_shadow_log()[-1200:], cluster.run_command("status"), sep="\n")
    generations = list_new_generations()
    return (
        any(has_log for _, has_log in generations),
        f"expected: a new generation with a change log within {OBSERVATION_SECONDS} s; actual (ID, has a change log): {generations}",
    )


case.run_test(test_case)

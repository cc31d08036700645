"""DATABASE-22: a paused snapshot node holds production's fast shutdown for wal_sender_timeout.

Trigger:  the snapshot node is paused (or cut off), and production's server is restarted in fast
mode.
Expected: the server stops within a few seconds, as it does without a follower.
Actual:   it refuses all connections and stays in shutdown for about 60 s, the default
wal_sender_timeout. With
          wal_sender_timeout = 0 (--no-timeout), which the preconditions accept, it stays there
          until the node continues.
Cause:    PostgreSQL's WAL sender waits at shutdown until its client confirms the last position.
The replication connection
          (crates/database/src/replication.rs:116-123) does not set a shorter wal_sender_timeout
          of its own, and crates/snapshot/src/follower/preconditions.sql does not check it. No
          document mentions the effect.
Control:  the node is not paused.
"""

import os
import signal
import subprocess
import sys
import time

from database_cluster import FOLLOW_PARAMETERS, IS_CONTROL, DatabaseCase

MAX_EXPECTED_SECONDS, OBSERVATION_SECONDS = 15, 120
case = DatabaseCase(
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    policy="""
[inbound."GET /health"]
[table.orders]
keep = ["id"]
""",
    server_parameters={
        **FOLLOW_PARAMETERS,
        **({"wal_sender_timeout": "0"} if "--no-timeout" in sys.argv else {}),
    },
)


def test_case(cluster):
    if not cluster.execute_in_production("SELECT pid FROM pg_stat_replication"):
        sys.exit("production is not followed")
    process_id = cluster.get_snapshot_process_id()
    try:
        if not IS_CONTROL:
            os.kill(process_id, signal.SIGSTOP)
        cluster.execute_in_production("INSERT INTO orders VALUES (1)")
        started_at = time.monotonic()
        cluster.database_process.send_signal(signal.SIGINT)
        try:
            cluster.database_process.wait(OBSERVATION_SECONDS)
            outcome = "stopped"
        except subprocess.TimeoutExpired:
            outcome = "was still shutting down"
        elapsed_seconds = time.monotonic() - started_at
    finally:
        os.kill(process_id, signal.SIGCONT)
    return (
        elapsed_seconds <= MAX_EXPECTED_SECONDS,
        f"expected: production stops within {MAX_EXPECTED_SECONDS} s; actual: it {outcome} after {elapsed_seconds:.1f} s",
    )


case.run_test(test_case)

"""TRACE-8: a SIGTERM while the snapshot node starts deletes the follower and ends its change log.

Trigger:  The snapshot node is stopped with SIGTERM, started, and stopped with SIGTERM again while
          it starts the follower's server. `--control` sends the second signal after that.
Expected: The follower and its log continue at the next start, so no generation is cut.
Actual:   The node reads all of production's tables again, and the log lacks everything between the
          first SIGTERM and the new generation.
Cause:    `serve_snapshots` (crates/shadowtee/src/commands/snapshot/serve.rs) cancels
          `start_generator` at a shutdown. `Follower::resume` (crates/snapshot/src/follower/mod.rs)
          has by then removed `state.json` and adopted the directory, which its drop deletes.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

case = Case(
    schema="CREATE TABLE accounts (id int PRIMARY KEY);",
    policy='[inbound."GET /accounts"]\n[table.accounts]\nkeep = ["id"]\n',
)


def wait_until_following(cluster):
    query = "SELECT state FROM pg_stat_replication"
    wait_until(lambda: "streaming" in cluster.execute_sql(query), "the follower to connect")


def test_case(cluster):
    cluster.stop_node("snapshot", number=signal.SIGTERM)
    (state_path,) = cluster.directory.glob("data/**/.follower/state.json")
    cluster.start_node("snapshot")
    wait_until(lambda: not state_path.exists(), "the follower to resume", interval_seconds=0.002)
    if IS_CONTROL_RUN:
        wait_until_following(cluster)
    cluster.stop_node("snapshot", number=signal.SIGTERM)
    print(f"the node exited with {cluster.nodes['snapshot', None].returncode}")
    cluster.start_node("snapshot")
    wait_until_following(cluster)
    time.sleep(2)
    cut_count = cluster.read_node_output("snapshot").count("cutting a generation")
    return "generations cut: 1", f"generations cut: {cut_count}"


case.run_test(test_case)

"""ADMIN-22: `teardown` right after stopping the active snapshot node drops the slot that its standby needs.

Trigger:  The operator retires the active snapshot node's host with one script: stop the node, then
          `teardown --yes`. A standby, the log nodes and the controller keep running. With `--kill`, the
          node is killed, so the takeover needs 6 s.
Expected: The standby continues the change log (docs/durable-state.md, "Failover").
Actual:   `teardown` drops the slot and exits with 0. The change log ends, and the standby reads all of
          production's tables again.
Cause:    `is_continued_elsewhere` (crates/shadowtee/src/commands/teardown/mod.rs) looks only for a takeover
          that has happened. It does not ask the running controller whether a standby exists.
Control:  `teardown` waits until the standby has taken over.

It needs psycopg2.
"""

import signal
import subprocess
import sys

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);",
    policy='table.orders.keep = ["id"]\n',
)


def start_host(cluster: Cluster, name: str) -> subprocess.Popen:
    """Start a snapshot node whose data directory is `name`."""
    text = (cluster.directory / "shadowtee.toml").read_text()
    (cluster.directory / f"{name}.toml").write_text(text.replace('= "data"', f'= "{name}"'))
    with (cluster.directory / f"snapshot-{name}.log").open("wb") as log_file:
        command = [cluster.binary, "snapshot", "serve", "--config", f"{name}.toml"]
        return cluster.start_process(command, stdout=log_file, stderr=log_file)


def wait_for_output(cluster: Cluster, name: str, *texts: str) -> None:
    def has_text() -> bool:
        return any(text in cluster.read_node_output("snapshot", name) for text in texts)

    wait_until(has_text, f"one of {texts} from {name}")


def check_teardown(cluster: Cluster) -> tuple[object, object]:
    # The harness's node shares its directory with the log nodes, so two other hosts replace it.
    old_process = start_host(cluster, "old")
    cluster.stop_node("snapshot", number=signal.SIGTERM)
    wait_for_output(cluster, "old", "continuing the change log")
    start_host(cluster, "new")
    wait_for_output(cluster, "new", "standing by")
    old_process.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    old_process.wait()
    if IS_CONTROL_RUN:
        wait_for_output(cluster, "new", "continuing the change log")
        wait_until(lambda: cluster.execute_sql("SELECT 1 FROM pg_stat_replication"), "the stream")
    result = cluster.call_command("teardown", "--yes", "--config", "old.toml")
    print(result.returncode, result.stdout, result.stderr)
    wait_for_output(cluster, "new", "continuing the change log", "diverged")
    print(cluster.read_node_output("snapshot", "new"))
    return {"has_dropped_slot": False}, {"has_dropped_slot": "replication slot" in result.stdout}


case.run_test(check_teardown)

"""REVIEW-22: log nodes take another cluster's membership for their own removal, and delete their
saved captures.

Trigger: as in OPERATE-2, log-4..6 are started with a file that lists only them, and form a log
of their own. log-1..3 have been restarted with the file that lists all six. `shard rebalance`
now refuses. Before the operator has deleted the new nodes' data, log-1..3 cannot reach each other
for 10 s, and their leader then loses its disk.
Expected: "A node holds the data of another cluster: it is not added and does not rejoin", and
saved captures survive a partition and the loss of one disk.
Actual: each follower logs "this node is no longer a member", and deletes its entries.
Cause: `ask_if_removed` (crates/replication/src/membership.rs) takes the newest membership among
the reports of all configured nodes without comparing identities. Both first memberships have the
same ID, and `max_by_key` returns the last.

--control starts log-4..6 with the file that lists all six.
"""

import shutil
import signal
import subprocess
import time

from log_cluster import IS_CONTROL, HarnessError, get_port, poll_until, run_test, wait_until

REQUEST_COUNT = 200
NEW_NAMES = ["log-4", "log-5", "log-6"]
PARTITION_RULES = """
table inet partition {
    chain input { type filter hook input priority 0; tcp dport 7401-7403 reject with tcp reset; }
}
"""


def check_captures(cluster):
    cluster.start_all()
    cluster.send_requests("saved", REQUEST_COUNT, rate=200)
    cluster.wait_for_settlement()
    for name in NEW_NAMES:
        cluster.settings[f"log.{name}.address"] = f'"127.0.0.1:{get_port(name)}"'
    cluster.write_configuration()
    lines = (cluster.directory / "shadowtee.toml").read_text().splitlines(keepends=True)
    old_prefixes = tuple(f"log.{name}." for name in cluster.log_names)
    final_lines = (line for line in lines if IS_CONTROL or not line.startswith(old_prefixes))
    (cluster.directory / "final.toml").write_text("".join(final_lines))
    for name in NEW_NAMES:
        cluster.start_node(name, "--config", "final.toml")
    for name in cluster.log_names:
        cluster.stop_node(name)
        cluster.start_node(name)
        wait_until(
            lambda name=name: cluster.run_command("ready", "log", "--name", name).returncode == 0,
            f"{name} to be ready",
        )
    time.sleep(8)

    def export_from_old_nodes():
        return cluster.export_request_ids(timeout_seconds=20)

    for name in NEW_NAMES:
        cluster.settings[f"log.{name}.address"] = None
    cluster.write_configuration()
    if len(export_from_old_nodes()[1]) != REQUEST_COUNT:
        raise HarnessError(f"{REQUEST_COUNT} captures are not saved")
    subprocess.run(["nft", "-f", "-"], input=PARTITION_RULES, text=True, check=True)
    time.sleep(10)
    cluster.stop_node("log-1", signal.SIGKILL)
    shutil.rmtree(cluster.get_node_directory("log-1"))
    cluster.start_node("log-1")
    subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    for name in NEW_NAMES:
        cluster.stop_node(name)
    poll_until(cluster.get_ledger, 20)
    time.sleep(5)
    print(cluster.run_command("shard", "list").stdout)
    result, request_ids = export_from_old_nodes()
    return len(request_ids) == REQUEST_COUNT, (
        f"expected {REQUEST_COUNT} captures; actual {len(request_ids)} ({result.stderr.strip()})"
    )


run_test(check_captures, shard_count=1)

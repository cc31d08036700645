"""ADMIN-8: the remedy for a full log cannot be rolled out, because a full node is never `ready`.

Trigger: all three log nodes are full. The operator lowers `retention_bytes`, and restarts the
nodes in turn, waiting for `ready` as the manual says and as the chart does. The first one is a
follower, as the chart's highest ordinal is.
Expected: that node becomes ready, and in the end the log is purged.
Actual: it is never ready, so the roll-out stops before it reaches the leader. Only the leader's
setting purges, and every capture is dropped as `log_full` meanwhile.
Cause: `is_ready` (crates/shadowtee/src/commands/ready.rs) requires `!is_disk_full`, and
`run_retention` (crates/log/src/server/leader.rs) runs only on the leader.

--control lowers the setting before the disks are full.
"""

from log_cluster import IS_CONTROL, HarnessError, poll_until, run_test

READY_TIMEOUT_SECONDS = 20


def check_rollout(cluster):
    for name in cluster.log_names:
        cluster.mount_small_disk(name, "32m")
    cluster.start_all()
    cluster.send_requests("old", 1000 if IS_CONTROL else 3500, rate=500, padding_bytes=10_000)
    totals = cluster.wait_for_settlement()
    if ("log_full" in totals["dropped"]) == IS_CONTROL:
        raise HarnessError(f"the ledger is {totals}")
    # Small captures use up the space that is left above the reserve.
    while not IS_CONTROL and cluster.run_command("shard", "list").stdout.count("disk full") < 3:
        cluster.send_requests("small", 20, rate=20, padding_bytes=1000)
    cluster.settings["storage.retention_bytes"] = '"8MiB"'
    cluster.write_configuration()
    for name in reversed(cluster.log_names):
        cluster.stop_node(name)
        cluster.start_node(name)

        def run_ready(name=name):
            return cluster.run_command("ready", "log", "--name", name)

        if not poll_until(lambda: run_ready().returncode == 0, READY_TIMEOUT_SECONDS):
            result = run_ready()
            return False, (
                f"expected {name} to be ready within {READY_TIMEOUT_SECONDS} s; actual: "
                f"{(result.stdout + result.stderr).strip()}"
            )
    return True, "every node became ready in turn"


run_test(check_rollout, shard_count=1, settings={"storage.retention_bytes": '"64MiB"'})

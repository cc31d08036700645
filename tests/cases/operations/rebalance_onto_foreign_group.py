"""OPERATE-2: `shard rebalance --drain` onto nodes that have formed a log of their own succeeds,
and loses saved captures.

Trigger: the log moves from log-1..3 to log-4..6. The new hosts are started with the final file,
which lists only log-4..6, so they form an empty log by themselves. The operator then runs
`shard rebalance --drain log-1 --drain log-2 --drain log-3` with a file that lists all six.

Expected: "nobody is removed until the new members hold every retained entry": a refusal, or all
captures on the new nodes.
Actual: it exits with 0 and removes the old nodes. `capture export` then has none of the 200
captures, `ledger` shows 0 copied and 0 verdicts, and `status` has no problem.

Cause (inferred): a group has no identity beyond its name. Both groups begin with term 1, so
Raft's check of (term, index) takes the new nodes' own first entries for the cluster's, and
`check_replicas_complete` (crates/replication/src/membership.rs:105-131) finds nothing missing.
`Addressed` (crates/replication/src/node.rs, `add_peer_method`) checks only the group's and the
node's name.

--control starts the new nodes with the file that lists all six.
"""

import subprocess
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check

OLD_NAMES, NEW_NAMES = ["log-1", "log-2", "log-3"], ["log-4", "log-5", "log-6"]
REQUEST_COUNT = 200


def count_captures(deployment):
    try:
        result = deployment.run_command("capture", "export", is_checked=False, timeout_seconds=60)
        return len(
            result.stdout.splitlines()
        ), f"exit status {result.returncode} {result.stderr.strip()[-200:]}".strip()
    except subprocess.TimeoutExpired:
        return 0, "timeout after 60 s"


def check_migration():
    with Deployment() as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start")
        deployment.send_item_requests(REQUEST_COUNT)
        deployment.run_command("run", "stop", "--wait")
        if count_captures(deployment)[0] != REQUEST_COUNT:
            raise HarnessError(f"{REQUEST_COUNT} requests are not saved")
        time.sleep(20)
        # Any log that is not brand new has had a second election.
        deployment.stop_node("log-1")
        deployment.start_node("log", "log-1")
        deployment.wait_until_ready("log", "log-1")
        for name in NEW_NAMES:
            deployment.add_node("log", name)
        without_old_nodes = {f"log.{name}.address": None for name in OLD_NAMES}
        deployment.write_config()
        deployment.write_config("final.toml", without_old_nodes)
        for name in NEW_NAMES:
            deployment.start_node(
                "log", name, config="shadowtee.toml" if IS_CONTROL else "final.toml"
            )
        time.sleep(15)
        drain_arguments = [argument for name in OLD_NAMES for argument in ("--drain", name)]
        rebalance = deployment.run_command(
            "shard", "rebalance", *drain_arguments, "--timeout", "60s", is_checked=False
        )
        print(rebalance.stdout, rebalance.stderr)
        if rebalance.returncode == 0:
            deployment.settings.update(without_old_nodes)
            deployment.write_config()
            for name in OLD_NAMES:
                deployment.stop_node(name)
            for role, name in (
                ("controller", "controller-1"),
                ("agent", "local"),
                ("worker", "worker-1"),
            ):
                deployment.stop_node(name)
                deployment.start_node(role, name)
        time.sleep(10)
        capture_count, outcome = count_captures(deployment)
        print(
            {name: process.poll() for name, process in deployment.nodes.items()},
            deployment.run_command("ledger", is_checked=False).stdout,
        )
        return (
            capture_count == REQUEST_COUNT,
            f"{REQUEST_COUNT} captures",
            f"{capture_count} ({outcome}); `shard rebalance` exited with {rebalance.returncode}; problems: {deployment.list_problems()}",
        )


run_check(check_migration)

"""OPERATE-9: `shard rebalance` with a partial file silently reduces every shard to one replica.

Trigger: the command line's file lists only [log.log-1]. docs/replication.md allows that ("as
long as their configuration lists one current member"), and every other command works with it.
The operator runs `shard rebalance`. Later, log-1 loses its disk.

Expected: a refusal, as with `--drain` ("only 1 log nodes would remain for 3 replicas"), or at
least a problem in `status`. The saved captures survive the loss of one disk.
Actual: it exits with 0, log-2 and log-3 are removed, and `status` has no problem. Captures now
count as saved with one copy. After the loss of one disk, those saved since the command are
gone.

Cause: `drain_nodes` (crates/shadowtee/src/commands/replicas.rs:50) takes the required count
from the local file, not from the group's current voters, and `find_replica_problems`
(crates/controller/src/health/mod.rs:116) does not count voters.

--control runs the command with the full file.
"""

import shutil
import subprocess
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check


def count_captures(deployment, *arguments):
    try:
        return len(
            deployment.run_command(
                "capture", "export", *arguments, is_checked=False, timeout_seconds=60
            ).stdout.splitlines()
        )
    except subprocess.TimeoutExpired:
        return 0


def check_rebalance():
    with Deployment() as deployment:
        deployment.start_cluster()
        deployment.send_item_requests(50)
        deployment.write_config(
            "operator.toml",
            {} if IS_CONTROL else {"log.log-2.address": None, "log.log-3.address": None},
        )
        if count_captures(deployment, "--config", "operator.toml") != 50:
            raise HarnessError(
                "`capture export` does not give the 50 requests with the operator's file"
            )
        result = deployment.run_command(
            "shard", "rebalance", "--config", "operator.toml", is_checked=False
        )
        time.sleep(12)
        deployment.send_item_requests(50)
        if count_captures(deployment) != 100:
            raise HarnessError("100 requests are not saved")
        problems = deployment.list_problems()
        print(deployment.run_command("shard", "list").stdout)
        deployment.stop_node("log-1")
        shutil.rmtree(deployment.directory / "data" / "log" / "log-1")
        deployment.start_node("log", "log-1")
        time.sleep(10)
        capture_count = count_captures(deployment)
        return (
            capture_count == 100,
            "100 captures after the loss of one disk",
            f"{capture_count}; `shard rebalance` exited with {result.returncode}, and `status` had the problems {problems}",
        )


run_check(check_rebalance)

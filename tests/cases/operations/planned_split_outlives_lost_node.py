"""ADMIN-3: if a log node is lost while `shard split` runs, draining it does not help: no split
ever completes again, and the other log nodes never pass `ready`.

Trigger: four log nodes. One is killed during `shard split`, and does not return. The operator
uses `shard rebalance --drain` for it, removes its section, and repeats the split.
Expected: "The command can be interrupted and repeated", so the split completes on the remaining
nodes, and they are ready.
Actual: the split times out, and `ready log` fails on every remaining node, also
after a restart.
Cause: `SplitStep::Plan` stores the child's members for good, and `request_split`
(crates/log/src/server/split.rs) ignores the members of a repeated request. `shard rebalance`
(crates/shadowtee/src/commands/shard.rs) moves only the shards of the slot table. The child cannot
form without all its members, so it stays `consulting`.

--control kills the node after the split has completed.
"""

import json
import signal
import subprocess

from log_cluster import BINARY, IS_CONTROL, HarnessError, poll_until, run_test

LOST_NAME = "log-4"
SPLIT_ARGUMENTS = ["shard", "split", "--shard-count", "8"]


def check_split(cluster):
    cluster.start_all()
    cluster.send_requests("old", 50)
    with subprocess.Popen(
        [BINARY, *SPLIT_ARGUMENTS, "--timeout", "4s"],
        cwd=cluster.directory,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as split:
        while "has the slots" not in (line := split.stderr.readline()):
            if not line:
                raise HarnessError("no split has completed")
        if IS_CONTROL:
            split.wait()
        cluster.stop_node(LOST_NAME, signal.SIGKILL)
        print(split.stderr.read())
    drain = cluster.run_command("shard", "rebalance", "--drain", LOST_NAME, "--timeout", "20s")
    if drain.returncode:
        raise HarnessError(f"the drain exited with {drain.returncode}: {drain.stderr}")
    cluster.settings[f"log.{LOST_NAME}.address"] = None
    cluster.write_configuration()
    cluster.log_names.remove(LOST_NAME)
    for name in cluster.log_names:
        cluster.stop_node(name)
        cluster.start_node(name)

    def list_obstacles():
        results = (cluster.run_command("ready", "log", "--name", it) for it in cluster.log_names)
        return [(result.stdout + result.stderr).strip() for result in results if result.returncode]

    poll_until(lambda: not list_obstacles(), 4)
    # The interrupted step completes with the lost node as a member, which `rebalance` replaces.
    print(cluster.run_command(*SPLIT_ARGUMENTS, "--timeout", "30s").stderr)
    cluster.run_command("shard", "rebalance", "--timeout", "20s")
    result = cluster.run_command(*SPLIT_ARGUMENTS, "--timeout", "15s")
    poll_until(lambda: not list_obstacles(), 10)
    obstacles = list_obstacles()
    print(result.stderr, json.loads(cluster.run_command("status", "--json").stdout)["problems"])
    return result.returncode == 0 and not obstacles, (
        f"expected the split to complete and every node to be ready; actual exit status "
        f"{result.returncode}, {obstacles}"
    )


run_test(check_split, log_count=4)

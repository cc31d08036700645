"""TOOL-3: Clients call the first nodes of a split's shard forever. Once those hosts are gone,
one more lost host makes the commands fail.

Trigger: split, replace log-1 to log-3 with log-4 to log-6 (`shard rebalance --drain`), remove
them from the file, and power their hosts off (their packets are dropped). Every command now
takes 9 s. Then log-4's host is lost too, which the log must tolerate.
Control: `cluster.shard_count = 2` and no split.
Cause: that of restored_split_log_uses_original.py. `Topology::members` never changes, and each
silent address costs 3 s of the call's 10 s.
"""

import subprocess
import time

from deployment import IS_CONTROL, Deployment, run_check

OLD_NAMES, NEW_NAMES = ["log-1", "log-2", "log-3"], ["log-4", "log-5", "log-6"]


def power_off_host(deployment, name):
    deployment.stop_node(name)
    subprocess.run(
        ["nft", f"add rule inet hosts input tcp dport {deployment.get_port(name)} drop"], check=True
    )


def check_commands():
    subprocess.run(
        [
            "nft",
            "add table inet hosts; add chain inet hosts input { type filter hook input priority 0; }",
        ],
        check=True,
    )
    with Deployment(
        {"cluster.shard_count": 2 if IS_CONTROL else 1, "worker.worker-1": None}
    ) as deployment:
        deployment.start_cluster()
        deployment.run_command("shard", "split", "--shard-count", 2)
        time.sleep(2)
        deployment.send_item_requests(50)
        for name in NEW_NAMES:
            deployment.add_node("log", name)
        deployment.write_config()
        for name in NEW_NAMES:
            deployment.start_node("log", name)
        time.sleep(2)
        deployment.run_command("shard", "rebalance", *(f"--drain={name}" for name in OLD_NAMES))
        for name in OLD_NAMES:
            del deployment.settings[f"log.{name}.address"]
            power_off_host(deployment, name)
        deployment.write_config()
        power_off_host(deployment, "log-4")
        time.sleep(5)
        results = [
            deployment.run_command(*arguments, is_checked=False)
            for arguments in (["ledger"], ["capture", "export"])
        ]
        errors = [result.stderr.strip() for result in results if result.returncode == 2]
        return (
            not errors,
            "`ledger` and `capture export` succeed with two of three replicas",
            errors,
        )


run_check(check_commands)

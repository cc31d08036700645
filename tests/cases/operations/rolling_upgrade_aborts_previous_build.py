"""TOOL-15: A rolling upgrade from commit 1932c43 aborts the log node that is not upgraded yet,
and its controller cannot read the log's status.

Environment: PREVIOUS_SHADOWTEE is the binary of commit 1932c43.
Trigger: the new file has [storage.object_store], and the log is older than `tier_after`.
Upgrade log-1 and log-2, and 25 s later log-3 and the controller.
Control: every node starts on this build.
Cause: the two builds accepted each other's connections, so the old replica received a
`Command::Tier` that it could not decode."""

import time

from deployment import IS_CONTROL, Deployment, find_binary, run_check
from operator_tools import start_object_store


def check_upgrade():
    first_binary = None if IS_CONTROL else find_binary("PREVIOUS_SHADOWTEE")
    with Deployment(
        {"cluster.shard_count": 2, "worker.worker-1": None}, binary=first_binary
    ) as deployment:
        deployment.start_cluster()
        deployment.send_item_requests(100)
        start_object_store(deployment)
        deployment.write_config("upgraded.toml", {"storage.tier_after": "2s"})
        for name in ("log-1", "log-2"):
            deployment.stop_node(name)
            deployment.start_node(
                "log", name, binary=deployment.current_binary, config="upgraded.toml"
            )
        time.sleep(25)
        exit_status = deployment.nodes["log-3"].poll()
        deployment.binary = deployment.current_binary
        for role, name in [("log", "log-3"), ("controller", "controller-1")]:
            deployment.stop_node(name)
            deployment.start_node(role, name, config="upgraded.toml")
        for name in deployment.list_names("log"):
            deployment.wait_until_ready("log", name)
        deployment.wait_until_ready("controller", "controller-1")
        problems = [problem for problem in deployment.list_problems() if "invalid" in problem]
        return (
            exit_status is None and not problems,
            "log-3 runs, and the controller reads the log",
            f"log-3's exit status is {exit_status}; {problems[:1]}",
        )


run_check(check_upgrade)

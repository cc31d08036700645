"""TOOL-15: A rolling upgrade from commit 1932c43 aborts the log node that is not upgraded yet,
and its controller cannot read the log's status.

Environment: PREVIOUS_SHADOWTEE is the binary of commit 1932c43.
Trigger: the new file has [storage.object_store], and the log is older than `tier_after`.
Upgrade log-1 and log-2.
Control: every node starts on this build.
Cause: both builds have `RELEASE_VERSION` 2 (rpc/src/version.rs), but this one adds
`Command::Tier`, and fields to the reply of `log.get_status.2`. With an object store, a majority
confirms an object, so the old replica receives an entry that it cannot decode."""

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
            deployment.wait_until_ready("log", name)
        time.sleep(25)
        exit_status = deployment.nodes["log-3"].poll()
        problems = [problem for problem in deployment.list_problems() if "invalid" in problem]
        return (
            exit_status is None and not problems,
            "log-3 runs, and the controller reads the log",
            f"log-3's exit status is {exit_status}; {problems[:1]}",
        )


run_check(check_upgrade)

"""TOOL-11: `teardown --yes` on a drained log host deletes the running log's tiered captures
from the object store.

Trigger: a log that began on one host moves to three new ones (`shard rebalance --drain log-1`).
The old host still has its own file, which docs/replication.md allows until its next restart.
The operator stops log-1, and cleans that host with `teardown --yes`, without `--object-store`.
Control: the old host has the file that lists all four nodes.
Cause: teardown.rs `find_objects` decides that "every log node is on this host" from the file
alone, and a removed replica keeps `shard-N.prefix`.
"""

import subprocess
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check
from operator_tools import export_item_ids, list_objects, start_object_store

REQUEST_COUNT, NEW_NAMES = 200, ["log-2", "log-3", "log-4"]
OLD_HOST = {"cluster.data_directory": "old-host"}


def check_captures():
    with Deployment(
        {"storage.tier_after": "1s", "worker.worker-1": None}, log_count=1
    ) as deployment:
        start_object_store(deployment)
        deployment.start_production()
        deployment.write_config("old-host.toml", OLD_HOST)
        deployment.start_node("log", "log-1", config="old-host.toml")
        deployment.start_node("controller", "controller-1")
        deployment.run_command("apply")
        deployment.start_node("agent", "local")
        deployment.start_node("gateway", "edge")
        deployment.wait_until_healthy()
        time.sleep(1)
        deployment.send_item_requests(REQUEST_COUNT)
        time.sleep(8)

        for name in NEW_NAMES:
            deployment.add_node("log", name)
        deployment.write_config()
        if IS_CONTROL:
            deployment.write_config("old-host.toml", OLD_HOST)
        for name in NEW_NAMES:
            deployment.start_node("log", name)
        time.sleep(2)
        deployment.run_command("shard", "rebalance", "--drain", "log-1")
        del deployment.settings["log.log-1.address"]
        deployment.write_config()
        for role, name in (("controller", "controller-1"), ("agent", "local")):
            deployment.stop_node(name)
            deployment.start_node(role, name)
        deployment.stop_node("log-1")
        deployment.wait_until_healthy()

        object_names = set(list_objects(deployment))
        if deployment.get_saved_count() != REQUEST_COUNT or not object_names:
            raise HarnessError("the requests were not saved and tiered")
        print(deployment.run_command("teardown", "--yes", "--config", "old-host.toml").stdout)
        deleted_count = len(object_names - set(list_objects(deployment)))
        try:
            actual = f"{len(export_item_ids(deployment, timeout_seconds=30))} captures"
        except (HarnessError, subprocess.TimeoutExpired) as error:
            actual = f"`capture export` failed ({error})"
        print("problems:", deployment.list_problems())
        expected = f"{REQUEST_COUNT} captures"
        return (
            actual == expected,
            expected,
            f"{actual}; {deleted_count} of {len(object_names)} objects were deleted",
        )


run_check(check_captures)

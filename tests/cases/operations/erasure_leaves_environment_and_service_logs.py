"""UPKEEP-8: the changelog's steps to remove clear values leave a run's `environment` in the
controller's log, and the service logs of a deleted run on the workers.

Trigger: release 1932c43 replays a service that prints an `environment` value and a kept field.
After the upgrade: `apply`, `run delete`, and `retention_age = "20s"` on every node.
Actual: both values are still in `worker/NAME/logs`, and the secret is in the controller's segment.
Control: `teardown --yes` follows.
Cause: nothing deletes `run-RUN-slot-*.log` (replay/src/host.rs). The controller retains 64 MiB of
its Raft log at any age (`RETAINED_LOG_BYTES`, controller/src/reconcile.rs).
"""

import subprocess
import time

from deployment import (
    IS_CONTROL,
    ITEM_POLICY,
    SERVICE_SOURCE,
    Deployment,
    HarnessError,
    find_binary,
    run_check,
    wait_until,
)
from operator_tools import stop_all_nodes

SECRET, CLEAR_VALUE = "invented-plum-harbor", "Morag-Abernethy"
PERMISSIVE_POLICY = ITEM_POLICY.replace('"path.item_id"', '"path.item_id", "query.label"')
PRINT_STATEMENT = 'print(self.path, os.environ.get("PARTNER"), flush=True)'


def list_files_by_value(deployment):
    paths = {}
    for value in (SECRET, CLEAR_VALUE):
        command = ["grep", "-rlaF", "-D", "skip", value, "data"]
        result = subprocess.run(command, cwd=deployment.directory, capture_output=True, text=True)
        paths[value] = result.stdout.split()
    return paths


def check_erasure():
    binary = find_binary("PREVIOUS_SHADOWTEE")
    with Deployment(policy=PERMISSIVE_POLICY, binary=binary) as deployment:
        source = SERVICE_SOURCE.replace("        pass\n", f"        {PRINT_STATEMENT}\n")
        (deployment.directory / "service/service.py").write_text(source)
        deployment.settings["service.v1"]["environment"]["PARTNER"] = SECRET
        deployment.start_cluster()
        deployment.run_command("run", "start")
        time.sleep(2)
        for index in range(3):
            deployment.send_request("GET", f"/items/1?label={CLEAR_VALUE}", f"s{index}")
        deployment.run_command("run", "stop", "--wait")
        if not all(list_files_by_value(deployment).values()):
            raise HarnessError("release 1932c43 did not store both values")
        deployment.binary = deployment.current_binary
        deployment.settings["storage.retention_age"] = "20s"
        deployment.write_config()
        for role in ("log", "controller", "worker", "agent"):
            for name in deployment.list_names(role):
                deployment.stop_node(name)
                deployment.start_node(role, name)
        for role in ("log", "controller"):
            for name in deployment.list_names(role):
                deployment.wait_until_ready(role, name)
        (deployment.directory / "policy.toml").write_text(ITEM_POLICY)
        deployment.run_command("apply")
        deployment.run_command("run", "delete", 1)
        wait_until(lambda: not deployment.run_command("capture", "export").stdout, "the purge")
        time.sleep(60)
        if IS_CONTROL:
            stop_all_nodes(deployment)
            deployment.run_command("teardown", "--yes")
        paths = list_files_by_value(deployment)
        return not any(paths.values()), "no file with either value", paths


run_check(check_erasure)

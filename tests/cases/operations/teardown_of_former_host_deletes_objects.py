"""UPKEEP-4: `teardown --yes` on a host from which the log has moved deletes the running log's
objects in the object store.

Trigger: the log nodes are stopped, their directories are copied to another data directory (a new
host or disk), and they start there under the same names and addresses. A plain `teardown --yes`,
without `--object-store`, cleans up the former data directory, both before and after that start.
Actual: it empties the running log's prefix, so every tiered capture is lost.
Control: the former data directory is deleted with `rm -r`.
Cause: `find_objects` (shadowtee/src/commands/teardown/mod.rs) concludes that every log node is on
this host from the existence of `log/NAME`, and does not check whether the log nodes answer.
"""

import shutil
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until
from operator_tools import export_item_ids, list_objects, start_object_store

REQUEST_COUNT = 200


def tear_down_former_directory(deployment):
    arguments = ["teardown", "--yes", "--config", "former.toml"]
    result = deployment.run_command(*arguments, is_checked=False)
    print(f"exit status {result.returncode}\n{result.stdout}{result.stderr}")


def check_teardown():
    with Deployment({"storage.tier_after": "1s", "worker.worker-1": None}) as deployment:
        start_object_store(deployment)
        deployment.start_production()
        log_names = deployment.list_names("log")
        for host in ("former", "current"):
            deployment.write_config(f"{host}.toml", {"cluster.data_directory": host})
        for name in log_names:
            deployment.start_node("log", name, config="former.toml")
        deployment.start_node("controller", "controller-1")
        deployment.run_command("apply")
        deployment.start_node("agent", "local")
        deployment.start_node("gateway", "edge")
        deployment.wait_until_healthy()
        time.sleep(2)
        deployment.send_item_requests(REQUEST_COUNT)
        saved_count = len(export_item_ids(deployment))
        object_count = len(list_objects(deployment))
        wait_until(lambda: len(list_objects(deployment)) > object_count + 3, "tiering")
        for name in log_names:
            deployment.stop_node(name)
        shutil.copytree(deployment.directory / "former", deployment.directory / "current")
        object_names = list_objects(deployment)
        if not IS_CONTROL:
            tear_down_former_directory(deployment)
        if list_objects(deployment) != object_names:
            return False, f"{len(object_names)} objects", len(list_objects(deployment))
        for name in log_names:
            deployment.start_node("log", name, config="current.toml")
        deployment.wait_until_healthy()
        if IS_CONTROL:
            shutil.rmtree(deployment.directory / "former")
        else:
            tear_down_former_directory(deployment)
        try:
            actual = len(export_item_ids(deployment))
        except HarnessError as error:
            actual = str(error)
        return actual == saved_count, f"{saved_count} exported captures", actual


run_check(check_teardown)

"""REMOVE-1: a worker deletes its fetched snapshots when a controller starts without its data.

Trigger: the controller starts on an empty directory, and later on its own data again.
Expected: the worker keeps its copy of the generation, which nobody has removed. It is the only
one if the snapshot node's disk is lost.
Cause: `remove_unlisted_copies` (database/src/store/mod.rs) took a shorter catalog for a removal.

--control restarts the controller on its own data both times.
"""

import shutil
import time

from deployment import CART_POLICY, IS_CONTROL, Deployment, HarnessError, run_check, wait_until


def check_copies():
    with Deployment(policy=CART_POLICY, has_database=True) as deployment:

        def list_copies():
            return [path.name for path in deployment.directory.glob("worker-data/snapshots/2*")]

        deployment.settings["database.snapshot.address"] = deployment.get_address("snapshot")
        deployment.start_cluster()
        deployment.stop_node("worker-1")
        deployment.write_config("worker.toml", {"cluster.data_directory": "worker-data"})
        deployment.start_node("worker", "worker-1", config="worker.toml")
        deployment.start_node("snapshot", "snapshot")
        wait_until(lambda: deployment.read_json("snapshot", "list"), "a generation")
        deployment.run_command("run", "start")
        deployment.send_request("POST", "/carts/1", "s1", {"quantity": 1})
        deployment.run_command("run", "stop", "--wait")
        if not (expected := list_copies()):
            raise HarnessError("the worker has fetched no snapshot")
        data_path, backup_path = (deployment.directory / it for it in ("data/controller", "backup"))
        deployment.stop_node("controller-1")
        (shutil.copytree if IS_CONTROL else shutil.move)(data_path, backup_path)
        deployment.start_node("controller", "controller-1")
        time.sleep(10)
        deployment.stop_node("controller-1")
        shutil.rmtree(data_path)
        shutil.move(backup_path, data_path)
        deployment.start_node("controller", "controller-1")
        generations = deployment.read_json("snapshot", "list")
        if list_copies() != expected:
            return False, f"the copies {expected}", list_copies()
        # UPKEEP-6: a worker that is down during the removal of the newest generation deletes it too.
        deployment.stop_node("worker-1")
        deployment.run_command("apply", "--disable")
        for generation in generations:
            deployment.run_command("snapshot", "remove", generation["id"])
        deployment.start_node("worker", "worker-1", config="worker.toml")
        time.sleep(10)
        return not list_copies(), "no copy after `snapshot remove`", list_copies()


run_check(check_copies)

"""UPKEEP-3: `snapshot remove` of the newest generation leaves its change log and the workers'
copies of it.

Trigger: a column was kept by mistake. The operator uses `apply --disable`, corrects and applies
the policy, deletes the run and removes every generation.
Actual: `snapshot list` is empty, and the column's values are still in the snapshot node's change
log and in the worker's fetched copy.
Control: `snapshot create` precedes the removal, so a newer generation exists.
Cause: `remove_generation` (shadowtee/src/commands/snapshot/mod.rs) deletes only the change logs
before the oldest remaining generation, or before the removed one. `remove_unlisted_copies`
(database/src/store/mod.rs) keeps a copy unless a listed generation is newer.
"""

import subprocess
import time

from deployment import (
    CART_POLICY,
    IS_CONTROL,
    SCHEMA,
    Deployment,
    HarnessError,
    run_check,
    wait_until,
)

SNAPSHOT_VALUE, CHANGE_VALUE = "Morag Abernethy", "Torquil Urquhart"
NOTE_SCHEMA = f"""{SCHEMA}
CREATE TABLE notes (id int PRIMARY KEY, label text);
INSERT INTO notes VALUES (1, '{SNAPSHOT_VALUE}');
"""
PERMISSIVE_POLICY = CART_POLICY + '[table.notes]\nkeep = ["id", "label"]\n'


def list_files_with(deployment, value):
    command = ["grep", "-rlaF", "-D", "skip", value, "data", "worker-data"]
    result = subprocess.run(command, cwd=deployment.directory, capture_output=True, text=True)
    return result.stdout.split()


def check_removal():
    with Deployment(policy=PERMISSIVE_POLICY, has_database=True, schema=NOTE_SCHEMA) as deployment:
        deployment.settings["database.snapshot.address"] = deployment.get_address("snapshot")
        deployment.start_cluster()
        deployment.stop_node("worker-1")
        deployment.write_config("worker.toml", {"cluster.data_directory": "worker-data"})
        deployment.start_node("worker", "worker-1", config="worker.toml")
        deployment.start_node("snapshot", "snapshot")
        wait_until(lambda: deployment.read_json("snapshot", "list"), "a generation")
        deployment.run_command("run", "start")
        deployment.execute_sql(f"INSERT INTO notes VALUES (2, '{CHANGE_VALUE}')")
        deployment.send_request("POST", "/carts/1", "s1", {"quantity": 1})
        deployment.run_command("run", "stop", "--wait")
        if not all(list_files_with(deployment, it) for it in (SNAPSHOT_VALUE, CHANGE_VALUE)):
            raise HarnessError("the kept values are in no file")
        deployment.run_command("apply", "--disable")
        (deployment.directory / "policy.toml").write_text(CART_POLICY)
        deployment.run_command("apply")
        deployment.run_command("run", "delete", 1)
        generations = deployment.read_json("snapshot", "list")
        if IS_CONTROL:
            deployment.run_command("snapshot", "create")
        for generation in generations:
            deployment.run_command("snapshot", "remove", generation["id"])
        time.sleep(15)
        paths = [
            path
            for value in (SNAPSHOT_VALUE, CHANGE_VALUE)
            for path in list_files_with(deployment, value)
        ]
        return not paths, "no file with a value of the removed generation", paths


run_check(check_removal)

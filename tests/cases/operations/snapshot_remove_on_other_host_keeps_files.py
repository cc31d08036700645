"""UPKEEP-6: `snapshot remove` on any host but the snapshot node's reports success and deletes no
file, and nothing deletes that generation afterwards.

Trigger: a column was kept by mistake. The documented erasure follows (`apply`, `snapshot create`,
`snapshot remove`), with `snapshot remove` on the operator's own host.
Actual: it prints "Removed generation 1.", and the snapshot node keeps that generation's directory
with the clear value, also after retention has expired later generations.
Control: `snapshot remove` uses the snapshot node's data directory.
Cause: `remove_generation` (shadowtee/src/commands/snapshot/mod.rs) deletes only from the local
store. The snapshot node deletes only generations that the catalog still lists.
"""

import subprocess
import time

from deployment import CART_POLICY, IS_CONTROL, SCHEMA, Deployment, run_check, wait_until

CLEAR_VALUE = "Morag Abernethy"
NOTE_SCHEMA = f"""{SCHEMA}
CREATE TABLE notes (id int PRIMARY KEY, label text);
INSERT INTO notes VALUES (1, '{CLEAR_VALUE}');
"""
PERMISSIVE_POLICY = CART_POLICY + '[table.notes]\nkeep = ["id", "label"]\n'


def list_generation_ids(deployment):
    return [generation["id"] for generation in deployment.read_json("snapshot", "list")]


def check_removal():
    settings = {
        "storage.retention_age": "20s",
        "replay.idle_timeout": "2s",
        "replay.max_age": "4s",
    }
    with Deployment(
        settings, PERMISSIVE_POLICY, has_database=True, schema=NOTE_SCHEMA
    ) as deployment:
        deployment.settings["database.snapshot.address"] = deployment.get_address("snapshot")
        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(lambda: list_generation_ids(deployment), "a generation")
        (deployment.directory / "policy.toml").write_text(CART_POLICY)
        deployment.run_command("apply")
        deployment.run_command("snapshot", "create")
        data_directory = "data" if IS_CONTROL else "operator-data"
        deployment.write_config("operator.toml", {"cluster.data_directory": data_directory})
        result = deployment.run_command(
            "snapshot", "remove", 1, "--config", "operator.toml", is_checked=False
        )
        expected = "the removal is refused, or no file has the clear value"
        if result.returncode:
            return True, expected, result.stderr
        print(result.stdout, result.stderr)
        deployment.run_command("snapshot", "create")
        wait_until(lambda: 2 not in list_generation_ids(deployment), "generation 2's expiry")
        time.sleep(5)
        command = ["grep", "-rlaF", "-D", "skip", CLEAR_VALUE, "data"]
        result = subprocess.run(command, cwd=deployment.directory, capture_output=True, text=True)
        return not result.stdout, expected, result.stdout.split()


run_check(check_removal)

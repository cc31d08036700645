"""UPKEEP-6: `snapshot remove` cannot remove a generation that a restored controller lacks.

Trigger: a backup of the controller, `snapshot create`, and a restore of that backup. The operator
removes every generation of `snapshot list`.
Expected: no snapshot remains on disk.
Cause: both commands know only the controller's catalog.

--control does not restore the backup.
"""

from controller_backup import create_generation_after_backup
from deployment import CART_POLICY, IS_CONTROL, Deployment, run_check


def check_removal():
    with Deployment(policy=CART_POLICY, has_database=True) as deployment:
        deployment.start_cluster()
        create_generation_after_backup(deployment, restores_backup=not IS_CONTROL)
        for generation in deployment.read_json("snapshot", "list"):
            deployment.run_command("snapshot", "remove", generation["id"])
        names = [path.name for path in deployment.directory.glob("data/snapshots/2*")]
        return not names, "no snapshot", names


run_check(check_removal)

"""UPKEEP-6: a generation that a restored controller lacks never expires.

Trigger: a backup of the controller, `snapshot create`, and a restore of that backup. The snapshot
node then cuts a generation, and retention purges every capture before it.
Expected: the first snapshot is deleted.
Cause: the snapshot node expired only the generations in the controller's catalog.

--control does not restore the backup.
"""

import time

from controller_backup import create_generation_after_backup
from deployment import CART_POLICY, IS_CONTROL, Deployment, HarnessError, run_check

SETTINGS = {"storage.retention_age": "10s", "replay.max_age": "2s", "replay.idle_timeout": "1s"}


def check_expiry():
    with Deployment(SETTINGS, policy=CART_POLICY, has_database=True) as deployment:
        deployment.start_cluster()
        path = create_generation_after_backup(deployment, restores_backup=not IS_CONTROL)
        if not path.exists():
            raise HarnessError(f"{path} was not created")
        deployment.start_node("snapshot", "snapshot")
        deadline = time.monotonic() + 90
        while path.exists() and time.monotonic() < deadline:
            time.sleep(0.5)
        return not path.exists(), f"no {path.name}", [it.name for it in path.parent.glob("2*")]


run_check(check_expiry)

"""UPKEEP-2: on a restored controller, `apply --disable` and `apply --enable` activate the masking
policy of the backup, so a withdrawn `keep` stores values in clear again.

Trigger: a backup of the controller, `apply` of a policy without a `keep`, a restore of the backup,
then `apply --disable` and `apply --enable`, which should change only the kill switch.
Actual: the log saves the field in clear, and `status` has no problem. policy.toml lacks the `keep`.
Control: the controller restarts without the restore.
Cause: `change_settings` (controller/src/methods.rs) reads no shard for `SettingsChange::Adjust`,
and increments the version. Once that exceeds the log's, `activate_fingerprint` (reconcile.rs)
activates the backup's fingerprint.
"""

import shutil
import time

from deployment import IS_CONTROL, ITEM_POLICY, Deployment, HarnessError, run_check

PERMISSIVE_POLICY = ITEM_POLICY.replace('"path.item_id"', '"path.item_id", "query.label"')
CLEAR_VALUE = "Morag-Abernethy"


def copy_stopped_controller(deployment, source, destination):
    deployment.stop_node("controller-1")
    shutil.rmtree(deployment.directory / destination, ignore_errors=True)
    shutil.copytree(deployment.directory / source, deployment.directory / destination)
    deployment.start_node("controller", "controller-1")
    deployment.wait_until_ready("controller", "controller-1")


def count_clear_values(deployment):
    """Send 20 requests, and count `CLEAR_VALUE` in all saved captures."""
    time.sleep(4)
    for index in range(20):
        deployment.send_request("GET", f"/items/1?label={CLEAR_VALUE}", f"s{index}")
    return deployment.run_command("capture", "export").stdout.count(CLEAR_VALUE)


def check_policy():
    with Deployment({"worker.worker-1": None}, PERMISSIVE_POLICY) as deployment:
        deployment.start_cluster()
        copy_stopped_controller(deployment, "data/controller", "backup")
        (deployment.directory / "policy.toml").write_text(ITEM_POLICY)
        deployment.run_command("apply")
        copy_stopped_controller(deployment, "backup", "unused" if IS_CONTROL else "data/controller")
        if count_clear_values(deployment):
            raise HarnessError("the restore alone stored CLEAR_VALUE")
        print("problems after the restore:", deployment.list_problems())
        deployment.run_command("apply", "--disable")
        deployment.run_command("apply", "--enable")
        clear_count = count_clear_values(deployment)
        actual = f"{clear_count}, problems: {deployment.list_problems()}"
        return clear_count == 0, "0 captures with the clear value", actual


run_check(check_policy)

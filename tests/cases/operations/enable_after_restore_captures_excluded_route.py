"""VERIFY-7: the advised `apply --enable` after a restore copies an excluded route again.

Trigger: after a backup of the controller, the operator excludes a route in shadowtee.toml and applies that. The
controller is restored, which stops copying. The operator runs `apply --enable`, as the warning and the manual say.
Expected: the route, which shadowtee.toml still excludes, is not saved, or `status` has a problem.
Actual: its requests are saved, and `status` has no problem.
Cause: `apply --enable` only adjusts the backup's settings (`handle_lost_settings`, crates/controller/src/kill_switch.rs).

--control restarts the controller without restoring the backup.
"""

import sys
import time

from controller_backup import copy_stopped_controller
from deployment import IS_CONTROL, Deployment, HarnessError, run_check


def count_saved_requests(deployment):
    previous_count = deployment.get_saved_count()
    deployment.send_item_requests(20)
    time.sleep(3)
    return deployment.get_saved_count() - previous_count


def check_restriction():
    with Deployment() as deployment:
        deployment.start_cluster()
        copy_stopped_controller(deployment, "data/controller", "backup")
        if "--sample-ratio" in sys.argv:
            deployment.run_command("apply", "--sample-ratio", "0")
        else:
            deployment.settings["capture.exclude_routes"] = ["GET /items/{item_id}"]
            deployment.write_config()
            deployment.run_command("apply")
        time.sleep(2)
        deployment.wait_until_healthy()
        if count_saved_requests(deployment):
            raise HarnessError("requests were saved before the restore")
        copy_stopped_controller(deployment, "backup", "unused" if IS_CONTROL else "data/controller")
        time.sleep(8)
        print(deployment.run_command("status").stdout)
        if deployment.run_command("apply", "--enable", is_checked=False).returncode != 0:
            deployment.run_command("apply")
            deployment.run_command("apply", "--enable")
        time.sleep(3)
        saved_count, problems = count_saved_requests(deployment), deployment.list_problems()
        return (
            saved_count == 0 or bool(problems),
            "no saved request, or a problem in `status`",
            f"{saved_count} of 20 requests are saved; problems: {problems}",
        )


run_check(check_restriction)

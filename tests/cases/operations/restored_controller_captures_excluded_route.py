"""ADMIN-19: a restored controller silently undoes a later `capture.exclude_routes` or `sample_ratio`.

Trigger: after a backup of the controller, the operator excludes a route whose captures had personal
data. With `--sample-ratio`, the operator runs `apply --sample-ratio 0` instead. The controller's disk is
then restored. The log and the agent keep running, and both have the later settings version.
Expected: as for the kill switch and the policy, the later restriction stays, or `status` reports its loss.
Actual: the agent takes the backup's `[capture]`, the requests are saved again, and `status` has no problem.
Cause: `handle_agent_heartbeat` (crates/controller/src/methods.rs) sends its settings to an agent with any
other version, also a higher one. Only the fingerprint and `enabled` are checked for a loss.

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
        saved_count, problems = count_saved_requests(deployment), deployment.list_problems()
        return (
            saved_count == 0 or bool(problems),
            "no saved request, or a problem in `status`",
            f"{saved_count} of 20 requests are saved; problems: {problems}",
        )


run_check(check_restriction)

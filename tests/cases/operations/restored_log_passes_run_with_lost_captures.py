"""ADMIN-15: after a restore of the log, a finished run that failed the gate passes it, because the
backup lacks the captures of its mismatches.

Trigger: the log nodes are backed up during a live run. Ten later requests are mismatches. The run is
stopped and fails the gate. The backup is then restored on all log nodes, while the controller keeps
running. With `--restart-gateway`, the gateway restarts before the restore, as at a deployment.
Expected: "A finished run is not reopened: the requests whose verdicts are gone count as `log_lost`,
and its gate fails" (docs/replication.md).
Actual: `report --check` exits with 0, and the sign-off report says that v2 showed no regression.

--control restarts the log nodes without restoring the backup.
"""

import sys
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until
from log_backup import copy_stopped_log, send_saved_requests

REGRESSED_ITEM_ID = 13
CORRECT_COUNT = 300
REGRESSED_COUNT = 300 if "--restart-gateway" in sys.argv else 10


def check_gate():
    with Deployment(settings={"replay.sandboxes_per_shard": 1}) as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start", "--candidate", "v2")
        deployment.send_item_requests(CORRECT_COUNT)
        wait_until(lambda: deployment.count_verdicts(1) == {"match": CORRECT_COUNT}, "verdicts")
        copy_stopped_log(deployment, "data/log", "backup")
        deployment.wait_until_healthy()
        send_saved_requests(deployment, REGRESSED_COUNT, REGRESSED_ITEM_ID)
        deployment.run_command("run", "stop", "--wait")
        if deployment.run_command("report", "--check").returncode != 1:
            raise HarnessError("the gate did not fail before the restore")
        print("before the restore:", deployment.count_verdicts(1))
        if "--restart-gateway" in sys.argv:
            deployment.stop_node("edge")
            deployment.start_node("gateway", "edge")
            time.sleep(3)
        copy_stopped_log(deployment, "backup", "unused" if IS_CONTROL else "data/log")
        time.sleep(20)
        report = deployment.read_json("report")
        exit_statuses = {
            command: deployment.run_command(*command.split()).returncode
            for command in ("report --check", "ledger", "status")
        }
        html = deployment.run_command("report", "--format", "html").stdout
        print("the sign-off says 'showed no regression':", "showed no regression" in html)
        print("cluster ledger:", deployment.read_json("ledger")["cluster"])
        print("problems:", deployment.list_problems())
        return (
            exit_statuses["report --check"] == 1,
            "the gate fails",
            f"exit statuses {exit_statuses}, {deployment.count_verdicts(1)}, "
            f"run {report['run']['state']}, ledger {report['ledger']}",
        )


run_check(check_gate)

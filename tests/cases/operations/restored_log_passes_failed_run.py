"""MAINT-1: after a restore of the log, a run that failed the gate passes it, with saved requests
pending forever.

Trigger: the log nodes are backed up during a live run. The run is stopped, finishes and fails the
gate. The backup is then restored on all log nodes, while the controller keeps running.
Expected: the saved requests whose verdicts the backup lacks are replayed, or the gate fails.
Actual: the run stays `finished`, they stay pending, and `report --check`, `ledger` and `status`
exit with 0.

--control restarts the log nodes without restoring the backup.
"""

import shutil
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until

REGRESSED_ITEM_ID = 13
REGRESSED_COUNT, CORRECT_COUNT = 10, 300


def copy_stopped_log(deployment, source, destination):
    names = deployment.list_names("log")
    for name in names:
        deployment.nodes[name].terminate()
    for name in names:
        deployment.stop_node(name)
    shutil.rmtree(deployment.directory / destination, ignore_errors=True)
    shutil.copytree(deployment.directory / source, deployment.directory / destination)
    for name in names:
        deployment.start_node("log", name)
    for name in names:
        deployment.wait_until_ready("log", name)


def check_gate():
    with Deployment(settings={"replay.sandboxes_per_shard": 1}) as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start", "--candidate", "v2")
        deployment.send_item_requests(CORRECT_COUNT)
        wait_until(lambda: deployment.count_verdicts(1) == {"match": CORRECT_COUNT}, "verdicts")
        deployment.send_item_requests(REGRESSED_COUNT, REGRESSED_ITEM_ID)
        total_count = CORRECT_COUNT + REGRESSED_COUNT
        wait_until(lambda: deployment.get_saved_count() == total_count, "the captures")
        copy_stopped_log(deployment, "data/log", "backup")
        deployment.run_command("run", "stop", "--wait")
        if deployment.run_command("report", "--check").returncode != 1:
            raise HarnessError("the gate did not fail before the restore")
        print("before the restore:", deployment.count_verdicts(1))
        copy_stopped_log(deployment, "backup", "unused" if IS_CONTROL else "data/log")
        time.sleep(25)
        report = deployment.read_json("report")
        exit_statuses = {
            command: deployment.run_command(*command.split()).returncode
            for command in ("report --check", "ledger", "status")
        }
        return (
            exit_statuses["report --check"] == 1,
            "the gate fails",
            f"exit statuses {exit_statuses}, {deployment.count_verdicts(1)}, "
            f"run {report['run']['state']}, ledger {report['ledger']}",
        )


run_check(check_gate)

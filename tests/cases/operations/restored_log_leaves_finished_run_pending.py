"""MAINT-1: after a restore of the log, a finished run's requests stay pending.

Trigger: a backup of the log, a replay of its captures, and a restore of that backup.
Expected: no request of a finished run is pending.
Cause: the controller never reopens a finished run.

--control restarts the log nodes without restoring the backup.
"""

import datetime
import time

from deployment import IS_CONTROL, Deployment, run_check
from log_backup import copy_stopped_log, send_saved_requests


def check_run():
    with Deployment(settings={"replay.sandboxes_per_shard": 1}) as deployment:
        deployment.start_cluster()
        start_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        send_saved_requests(deployment, 5, 1)
        copy_stopped_log(deployment, "data/log", "backup")
        deployment.run_command("run", "start", "--from", start_time, "--candidate", "v2")
        deployment.run_command("run", "stop", "--wait")
        copy_stopped_log(deployment, "backup", "unused" if IS_CONTROL else "data/log")
        time.sleep(20)
        ledger = deployment.read_json("report")["ledger"]
        actual = (ledger["pending"], ledger["compared"] + ledger["dropped"].get("log_lost", 0))
        return actual == (0, 5), "0 pending requests, and 5 compared or lost", ledger


run_check(check_run)

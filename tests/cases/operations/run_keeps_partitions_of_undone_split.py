"""ADMIN-2: a run that was running at a split keeps that split's partitions after a restore.

Trigger: a live run, a backup of the log nodes, `shard split`, and a restore of that backup on all log
nodes. Requests arrive, and the operator repeats the split.
Expected: the run compares every saved request.
Actual: the requests between the restore and the second split stay pending.
Cause: `build_partitions` (crates/controller/src/state/runs.rs) never removes or reopens a partition.

--control omits the first split.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check
from log_backup import copy_stopped_log, send_saved_requests

REGRESSED_ITEM_ID, REQUEST_COUNT = 13, 5


def check_run():
    with Deployment(settings={"replay.sandboxes_per_shard": 1}) as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start", "--candidate", "v2")
        send_saved_requests(deployment, REQUEST_COUNT, 1)
        copy_stopped_log(deployment, "data/log", "backup")
        if not IS_CONTROL:
            deployment.run_command("shard", "split", "--shard-count", 2)
        # Every node polls the topology within 5 s.
        time.sleep(6)
        copy_stopped_log(deployment, "backup", "data/log")
        time.sleep(7)
        send_saved_requests(deployment, REQUEST_COUNT, REGRESSED_ITEM_ID)
        deployment.run_command("shard", "split", "--shard-count", 2)
        time.sleep(2)
        send_saved_requests(deployment, REQUEST_COUNT, 1)
        deployment.run_command("run", "stop", "--wait")
        expected = {"match": 2 * REQUEST_COUNT, "mismatch": REQUEST_COUNT}
        actual = deployment.count_verdicts(1)
        return actual == expected, str(expected), str(actual)


run_check(check_run)

"""ADMIN-2: after a restore has undone a split, a running tee is written off as `gateway_lost`.

Trigger: a backup of the log, `shard split`, and a restore of that backup. No request is sent.
Expected: the ledger has no dropped request.
Cause: the tee continues as a new producer (`Producer::reset`, crates/agent/src/producer.rs), and
nothing ends the lease of its earlier identity in the restored log.

--control takes the backup after the split.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check, wait_until
from log_backup import copy_stopped_log


def check_ledger():
    with Deployment({"storage.producer_timeout": "3s"}) as deployment:
        deployment.start_cluster()
        wait_until(lambda: deployment.read_json("ledger")["producers"], "the tee's first report")
        if not IS_CONTROL:
            copy_stopped_log(deployment, "data/log", "backup")
        deployment.run_command("shard", "split", "--shard-count", 2)
        # The agent polls the topology within 5 s.
        time.sleep(6)
        if IS_CONTROL:
            copy_stopped_log(deployment, "data/log", "backup")
        copy_stopped_log(deployment, "backup", "data/log")
        time.sleep(25)
        drops = deployment.read_json("ledger")["cluster"]["dropped"]
        return not drops, "no dropped request", drops


run_check(check_ledger)

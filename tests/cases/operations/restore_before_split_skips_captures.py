"""ADMIN-2: after the log is restored to before a split, the controller and the workers keep that
split, so a run finishes without replaying saved captures, and the gate passes.

Trigger: a backup of the log nodes, `shard split`, and a restore of that backup on all log nodes,
while the other nodes keep running. Requests arrive, and the operator repeats the split.
Expected: a replay of the requests since the restore compares all of them, and finds the regression.
Actual: the requests between the restore and the second split get no verdict. The run is
`finished` with them pending, `status` has no problem, and `report --check` exits with 0.
Cause: only an agent forgets splits (`reset_topology`, crates/log/src/client/append.rs).
`Topology::includes` (crates/log/src/topology.rs) compares the number of splits, so the other
clients take the second split for the first one, and keep the first one's timestamp.

--control restarts the controller and the worker after the restore.
"""

import datetime
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check
from log_backup import copy_stopped_log, send_saved_requests

REGRESSED_ITEM_ID = 13
REGRESSED_COUNT, CORRECT_COUNT = 20, 300


def format_now():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def check_replay():
    with Deployment(settings={"replay.sandboxes_per_shard": 1}) as deployment:
        deployment.start_cluster()
        send_saved_requests(deployment, 10, 1)
        copy_stopped_log(deployment, "data/log", "backup")
        deployment.run_command("shard", "split", "--shard-count", 2)
        # Every node polls the topology within 5 s.
        time.sleep(6)
        copy_stopped_log(deployment, "backup", "data/log")
        if IS_CONTROL:
            for role, name in [("controller", "controller-1"), ("worker", "worker-1")]:
                deployment.stop_node(name)
                deployment.start_node(role, name)
        time.sleep(7)
        start_time = format_now()
        send_saved_requests(deployment, REGRESSED_COUNT, REGRESSED_ITEM_ID)
        deployment.run_command("shard", "split", "--shard-count", 2)
        time.sleep(2)
        send_saved_requests(deployment, CORRECT_COUNT, 1)
        range_options = ["--from", start_time, "--to", format_now()]
        deployment.run_command("run", "start", *range_options, "--candidate", "v2", "--wait")
        report = deployment.read_json("report")
        if report["ledger"]["saved"] != REGRESSED_COUNT + CORRECT_COUNT:
            raise HarnessError(f"the run's ledger is {report['ledger']}")
        verdict_counts = deployment.count_verdicts(1)
        return (
            verdict_counts.get("mismatch") == REGRESSED_COUNT,
            f"{REGRESSED_COUNT} mismatches",
            f"{verdict_counts}, run {report['run']['state']}, {report['ledger']['pending']} pending, "
            f"gate passed = {report['gate']['passed']}, problems {deployment.list_problems()}",
        )


run_check(check_replay)

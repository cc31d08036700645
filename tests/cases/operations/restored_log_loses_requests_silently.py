"""TOOL-14: After a restore from a backup, the requests saved since then have no drop and no
gap, so a correct candidate gets mismatches.

Trigger: during a run, back up the stopped log node. Each session then writes.
Restore the backup, while the gateway and the agent keep running. Each session then reads.
Control: the log node is stopped again, and not restored.
Cause (inferred): the restored shard accepts a producer's sequence numbers past those that it
has, and counts nothing for them."""

import shutil
import time

from deployment import IS_CONTROL, Deployment, run_check, wait_until

SESSIONS = range(1, 13)


def check_restore():
    with Deployment(log_count=1, has_database=True) as deployment:
        log_directory, backup_directory = (
            deployment.directory / "data" / "log",
            deployment.directory / "backup",
        )
        deployment.start_cluster()
        deployment.run_command("snapshot", "create")
        deployment.run_command("run", "start")
        for session in SESSIONS:
            deployment.send_request("GET", f"/carts/{session}", session)
        wait_until(
            lambda: deployment.count_verdicts(1) == {"match": len(SESSIONS)},
            "the first verdicts",
            120,
            0.5,
        )
        deployment.stop_node("log-1")
        shutil.copytree(log_directory, backup_directory)
        deployment.start_node("log", "log-1")
        for session in SESSIONS:
            deployment.send_request("POST", f"/carts/{session}", session, {"quantity": 3})
        wait_until(lambda: deployment.get_saved_count() == 2 * len(SESSIONS), "the writes", 60, 0.5)
        deployment.stop_node("worker-1")
        deployment.stop_node("log-1")
        if not IS_CONTROL:
            shutil.rmtree(log_directory)
            shutil.copytree(backup_directory, log_directory)
        deployment.start_node("log", "log-1")
        deployment.start_node("worker", "worker-1")
        time.sleep(8)
        for session in SESSIONS:
            deployment.send_request("GET", f"/carts/{session}", session)
        deployment.run_command("run", "stop", "--wait")
        ledger = deployment.run_command("ledger", "--accept-lost-captures")
        print(
            ledger.stdout,
            deployment.run_command("report").stdout.split("Differences")[0],
            "problems:",
            deployment.list_problems(),
        )
        verdicts = deployment.count_verdicts(1)
        return (
            set(verdicts) <= {"match", "inconclusive:session_gap"} and ledger.returncode == 0,
            "only matches and gaps, and totals that reconcile",
            f"{verdicts}; `ledger` exits with {ledger.returncode}",
        )


run_check(check_restore)

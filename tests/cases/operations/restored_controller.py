"""OPERATE-12: a single controller that is restored from a backup, or gets a new disk,
contradicts the intact log.

docs/replication.md tells the operator of a group with one replica to "Restore a backup". The
template has one controller.

Trigger:
    default      After the backup, run 2 is started and deleted. The controller is restored, and
    a new run is started.
    --policy     After the backup, the policy changes and 30 requests are saved. The controller
    is restored, and `apply` repeated.
                 A run is started over the captures of both policies.
    --empty      The controller gets an empty disk, and `apply` is repeated with the same key
    and policy. A run is started over
                 the saved captures.

Expected: default and --empty: the run finishes. --policy: the range is refused, because a run
cannot mix tokens.
Actual:
    default      The new run gets the ID 2 again, which the log silently refuses to open. `run
    start --wait` never returns, and
                 the controller appends about 30 entries a second to every shard.
    --policy     The run starts. Production's own version differs from
    each capture of the second policy.
    --empty      "the masking key or policy changed within the range", which is false. No saved
    capture can be replayed again.

Cause:
    default      `last_log_run_id` (crates/controller/src/methods.rs:202-203) omits the log's
    `deleted_runs`, and `open_run`
                 (crates/log/src/state/runs.rs:113) answers Ok for those.
                 crates/controller/src/reconcile.rs:94-102 then loops.
    --policy     `apply_settings` (crates/controller/src/state/settings.rs:42-50) ends the old
    period at the present, although
                 `log_version` shows that the log has had another fingerprint since.
    --empty      The same lines start the period at the present, although the log's active
    fingerprint is the same.

--control restarts the controller with its own disk.
"""

import shutil
import subprocess
import sys
import time

from deployment import IS_CONTROL, ITEM_POLICY, Deployment, run_check


def restart_controller(deployment, change_disk):
    deployment.stop_node("controller-1")
    change_disk()
    deployment.start_node("controller", "controller-1")
    deployment.wait_until_ready("controller", "controller-1")


def check_restore():
    with Deployment() as deployment:
        disk, backup = deployment.directory / "data" / "controller", deployment.directory / "backup"

        def replace_disk():
            if not IS_CONTROL:
                shutil.rmtree(disk)
                if "--empty" not in sys.argv:
                    shutil.copytree(backup, disk)

        deployment.start_cluster()
        deployment.run_command("run", "start")
        deployment.send_item_requests(30)
        first_run = deployment.read_json("run", "stop", "--wait")
        start_time, end_time = first_run["start"], first_run["end"]
        restart_controller(deployment, lambda: shutil.copytree(disk, backup))
        if "--policy" in sys.argv:
            (deployment.directory / "policy.toml").write_text(
                ITEM_POLICY.replace(', "response.price"', "")
            )
            deployment.run_command("apply")
            time.sleep(3)
            deployment.send_item_requests(30)
            end_time = deployment.read_json_lines("capture", "export")[-1]["time"]
        elif "--empty" not in sys.argv:
            deployment.run_command("run", "start", "--range-of", "1", "--wait")
            deployment.run_command("run", "delete", "2")
            time.sleep(2)
        restart_controller(deployment, replace_disk)
        deployment.run_command("apply")
        deployment.wait_until_healthy()
        expected = "a refusal" if "--policy" in sys.argv else "a finished run with 30 matches"
        try:
            result = deployment.run_command(
                "run",
                "start",
                "--from",
                start_time,
                "--to",
                end_time,
                "--wait",
                is_checked=False,
                timeout_seconds=60,
            )
        except subprocess.TimeoutExpired:
            return (
                False,
                expected,
                f"`run start --wait` has not returned after 60 s; problems: {deployment.list_problems()}",
            )
        if result.returncode != 0:
            return "--policy" in sys.argv, expected, result.stderr.strip()
        verdict_counts = deployment.count_verdicts(deployment.read_json("run", "list")[-1]["id"])
        return (
            "--policy" not in sys.argv and verdict_counts == {"match": 30},
            expected,
            f"a finished run with {verdict_counts}",
        )


run_check(check_restore)

"""FOLLOW-4: a snapshot node with a full disk elects itself again and again, and its healthy standby never takes over.

Trigger:  A standby on another host has a copy of the follower. Other files fill the file system of the active node's
          `snapshots/changes`, and stay there. Another writer then closes accounts, and v2 wrongly gives a closed
          account a bonus.
Expected: After the "loss of its disk", "a standby or the restarted node continues the log" (docs/database.md). The
          standby becomes active, and each request is a mismatch.
Actual:   The failed node takes each new epoch. No request has a verdict, and production retains its WAL until
          `max_slot_wal_keep_size` invalidates the slot.
Cause:    `SnapshotElection::record_heartbeat` (crates/controller/src/snapshot_election.rs) treats a resigned epoch as
          vacant only for the node that has resigned.
Control:  The active node is killed too.

It needs psycopg2.
"""

import contextlib
import io
import subprocess
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, HarnessError, Request, wait_until

TAKEOVER_TIMEOUT_SECONDS = 60
ACCOUNT_IDS = range(7100, 7112)

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def mount_changes_disk(cluster: Cluster) -> None:
    directory = cluster.directory / "data/snapshots/changes"
    directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", directory], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", directory])


def start_standby(cluster: Cluster) -> None:
    text = (cluster.directory / "shadowtee.toml").read_text()
    (cluster.directory / "standby.toml").write_text(text.replace('= "data"', '= "standby"'))
    with (cluster.directory / "snapshot-standby.log").open("wb") as log_file:
        command = [cluster.binary, "snapshot", "serve", "--config", "standby.toml"]
        cluster.start_process(command, stdout=log_file, stderr=log_file)
    wait_until(lambda: "standing by" in cluster.read_node_output("snapshot", "standby"), "a copy")


def keep_disk_full(filler_file: io.FileIO) -> None:
    while not filler_file.closed:
        with contextlib.suppress(OSError, ValueError):
            filler_file.write(bytes(16 << 20))
        time.sleep(0.2)


def check_takeover(cluster: Cluster) -> tuple[object, object]:
    def is_standby_active() -> bool:
        return "is active" in cluster.read_node_output("snapshot", "standby")

    start_standby(cluster)
    cluster.start_run()
    filler_file = (cluster.directory / "data/snapshots/changes/filler").open("ab", buffering=0)
    cluster.exit_stack.enter_context(filler_file)
    threading.Thread(target=keep_disk_full, args=[filler_file], daemon=True).start()
    wait_until(lambda: "No space left" in cluster.read_node_output("snapshot"), "a failed write")
    if IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    with contextlib.suppress(HarnessError):
        wait_until(is_standby_active, "the takeover", TAKEOVER_TIMEOUT_SECONDS, 0.5)
    outcomes = cluster.finish_run() if is_standby_active() else cluster.count_outcomes()
    print(cluster.read_node_output("snapshot"))
    return (True, {"mismatch": len(ACCOUNT_IDS)}), (is_standby_active(), dict(outcomes["closed"]))


case.run_test(check_takeover, mount_changes_disk)

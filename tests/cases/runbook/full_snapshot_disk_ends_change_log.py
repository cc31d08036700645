"""CHANGES-1: a write to the snapshot node's full disk ends the change log.

Trigger:  Other files fill the file system of `snapshots/changes`. In that time another writer closes accounts.
          v2 wrongly gives a closed account a bonus.
Expected: `status` names the failure, production retains its WAL, and the log continues once there is space. Each
          request is a mismatch, and no generation is cut.
Actual:   The log ends, and the requests match.
Cause:    `Applier::finish_batch` (crates/snapshot/src/follower/applier.rs) drops the writer, and the uploader seals
          every segment without one.
Control:  The file system is not filled.

It needs psycopg2.
"""

import contextlib
import subprocess
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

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


def has_failed_write(cluster: Cluster) -> bool:
    return "No space left" in cluster.read_node_output("snapshot")


def is_failure_reported(cluster: Cluster) -> bool:
    return "No space left" in cluster.call_command("status").stdout


def check_full_disk(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    filler_path = cluster.directory / "data/snapshots/changes/filler"
    with contextlib.suppress(OSError):
        filler_path.write_bytes(bytes(0 if IS_CONTROL_RUN else 16 << 20))
    wait_until(lambda: IS_CONTROL_RUN or has_failed_write(cluster), "a failed write")
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    wait_until(lambda: IS_CONTROL_RUN or is_failure_reported(cluster), "the problem", 120, 0.3)
    filler_path.unlink()
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    generation_count = len(cluster.list_generations())
    return ({"mismatch": len(ACCOUNT_IDS)}, 1), (dict(outcomes["closed"]), generation_count)


case.run_test(check_full_disk, mount_changes_disk)

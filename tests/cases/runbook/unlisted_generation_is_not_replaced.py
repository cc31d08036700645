"""OPERATOR-6: once the catalog lacks the follower's generation, runs use an ended change log, and `status` is healthy.

Trigger:  The controller is backed up. Production renames a table, so the follower reloads and generation 2
          is cut. The controller is restored. With `--remove`, the operator runs `snapshot remove 2` instead.
          A run starts. Another writer closes accounts, and v2 wrongly gives a closed account a bonus.
Expected: The snapshot node cuts a generation, as it does at its start, or `status` reports the ended log.
          Each request is a mismatch.
Actual:   The run uses generation 1, whose log has ended. Each request matches until `interval`, 24 hours,
          has passed. `status` is healthy, and the gate passes.
Cause:    `Scheduler::run_step` (crates/shadowtee/src/commands/snapshot/scheduler.rs) evaluates
          `Generator::is_missing_from` only in its first step.
Control:  The controller restarts without the restore.

It needs psycopg2.
"""

import shutil
import signal
import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)
CUT_DELAY_SECONDS = 20

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    CREATE TABLE events (id int PRIMARY KEY);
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


def copy_stopped_controller(cluster: Cluster, source: str, destination: str) -> None:
    cluster.stop_node("controller", "controller-1", signal.SIGTERM)
    shutil.rmtree(cluster.directory / destination, ignore_errors=True)
    shutil.copytree(cluster.directory / source, cluster.directory / destination)
    cluster.start_node("controller", "controller-1")
    wait_until(lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 60, 1)


def check_generations(cluster: Cluster) -> tuple[object, object]:
    copy_stopped_controller(cluster, "data/controller", "backup")
    cluster.execute_sql("ALTER TABLE events RENAME TO audits; INSERT INTO audits VALUES (1)")
    wait_until(lambda: len(cluster.list_generations()) == 2, "the reload", 60, 0.5)
    if IS_CONTROL_RUN:
        copy_stopped_controller(cluster, "backup", "unused")
    elif "--remove" in sys.argv:
        cluster.run_command("snapshot", "remove", "2")
    else:
        copy_stopped_controller(cluster, "backup", "data/controller")
    time.sleep(CUT_DELAY_SECONDS)
    cluster.start_run()
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    print(f"the gate exits with {cluster.check_gate()}")
    return {"mismatch": len(ACCOUNT_IDS)}, dict(outcomes["closed"])


case.run_test(check_generations)

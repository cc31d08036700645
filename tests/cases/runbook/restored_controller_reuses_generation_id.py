"""OPERATOR-5: a restored controller reuses a generation's ID, so a live run stays on an ended change log.

Trigger:  The controller is backed up during a live run. Generation 2 is cut, and the controller is restored.
          Production then renames another table, and the follower reloads. The new generation gets the
          ID 2 again. Another writer closes accounts, and v2 wrongly gives a closed account a bonus.
Expected: New sessions run on the new generation and its change log. Each request is a mismatch.
Actual:   The worker keeps its engine of the former generation 2, whose log has ended. Each request matches
          until the next generation, `status` is healthy, and the gate passes.
Cause:    `State::add_generation` (crates/controller/src/state/generations.rs) counts from the backup's
          `last_generation_id`. `Generations::create_session` (crates/replay/src/generations.rs) and the
          worker's image cache identify a generation by its ID alone.
Control:  The controller restarts without the restore.

It needs psycopg2.
"""

import shutil
import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)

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


def send_open_requests(cluster: Cluster) -> None:
    """Send requests until the worker has had time to start the newest generation."""
    for _ in range(8):
        cluster.send_request("open", "GET", "/accounts/7000/bonus")
        time.sleep(1)
    cluster.wait_for_verdicts()


def count_cuts(cluster: Cluster) -> int:
    return cluster.read_node_output("snapshot").count("scheduler: generation")


def check_generations(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    copy_stopped_controller(cluster, "data/controller", "backup")
    cluster.run_command("snapshot", "create")
    send_open_requests(cluster)
    copy_stopped_controller(cluster, "backup", "unused" if IS_CONTROL_RUN else "data/controller")
    cut_count = count_cuts(cluster)
    cluster.execute_sql(
        "ALTER TABLE events RENAME TO audit_events; INSERT INTO audit_events VALUES (1)"
    )
    wait_until(lambda: count_cuts(cluster) > cut_count, "the reload")
    send_open_requests(cluster)
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"), cluster.read_node_output("worker", "worker-1"))
    print(f"the gate exits with {cluster.check_gate()}")
    return {"mismatch": len(ACCOUNT_IDS)}, dict(outcomes["closed"])


case.run_test(check_generations)

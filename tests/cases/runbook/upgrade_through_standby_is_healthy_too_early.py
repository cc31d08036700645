"""OPERATOR-8: after the upgrade from 19d0f66c, `status` is healthy before the reload if the former standby starts first.

Trigger:  Release 19d0f66c has an active snapshot node and a standby. The operator follows the changelog's
          steps, and the standby's host happens to start first. With `--kill`, there is one node, which is
          killed, as at the end of a pod's grace period. The operator waits until `status` has no problem
          before `apply --enable`. Another writer then closes accounts, and v2 wrongly gives them a bonus.
Expected: "`status` has a problem until the new generation exists" (CHANGELOG.md). No request matches.
Actual:   `status` is healthy while the node rebuilds its follower. The change log then ends for masking
          algorithm 7, and the requests match until the reload has ended.
Cause:    `serve_snapshots` (crates/shadowtee/src/commands/snapshot/serve.rs) sets `ProblemKind::Upgrade` only
          if `has_earlier_follower` finds a `state.json`, which only a cleanly stopped active node has.
Control:  The former active node starts first.

It needs psycopg2, and release 19d0f66c in SHADOWTEE_19D0F66C or .tools.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7124)
IS_KILLED = "--kill" in sys.argv

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(1, 350000);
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


def use_previous_release(cluster: Cluster) -> None:
    path = os.environ.get("SHADOWTEE_19D0F66C", ".tools/release-19d0f66c/shadowtee")
    cluster.current_binary, cluster.binary = cluster.binary, Path(path).resolve()


def start_second_node(cluster: Cluster) -> subprocess.Popen:
    text = (cluster.directory / "shadowtee.toml").read_text()
    (cluster.directory / "second.toml").write_text(text.replace('= "data"', '= "second-data"'))
    with (cluster.directory / "snapshot-second.log").open("ab") as log_file:
        command = [cluster.binary, "snapshot", "serve", "--config", "second.toml"]
        return cluster.start_process(command, stdout=log_file, stderr=log_file)


def read_snapshot_output(cluster: Cluster) -> str:
    return "".join(path.read_text() for path in cluster.directory.glob("snapshot-*.log"))


def check_upgrade(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    # The change log since the last generation, which is up to a day long.
    cluster.execute_sql("UPDATE accounts SET closed_at = NULL WHERE id > 150000")
    if not IS_KILLED:
        standby = start_second_node(cluster)
        wait_until(lambda: "standing by" in read_snapshot_output(cluster), "the standby")
    cluster.send_request("open", "GET", "/accounts/1/bonus")
    cluster.wait_for_verdicts()
    cluster.run_command("apply", "--disable")
    if not IS_KILLED:
        standby.terminate()
        standby.wait()
    cluster.stop_node("snapshot", number=signal.SIGKILL if IS_KILLED else signal.SIGTERM)
    cluster.binary = cluster.current_binary
    for role, name in [it for it in cluster.nodes if it[0] not in ("gateway", "recorder")]:
        if role != "snapshot":
            cluster.stop_node(role, name, signal.SIGTERM)
            cluster.start_node(role, name)
    wait_until(lambda: cluster.call_command("run", "list").returncode == 0, "the controller")
    cluster.wait_until_replaying()
    starts = [lambda: cluster.start_node("snapshot"), lambda: start_second_node(cluster)]
    starts = starts[:1] if IS_KILLED else starts if IS_CONTROL_RUN else starts[::-1]
    for start_node in starts:
        start_node()
        wait_until(lambda: read_snapshot_output(cluster).count("is active") > 1, "an active node")
    time.sleep(1.5)
    wait_until(lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 120, 1)
    print(f"`status` is healthy with {len(cluster.list_generations())} generations")
    cluster.run_command("apply", "--enable")
    wait_until(lambda: "has diverged" in read_snapshot_output(cluster), "the end of the change log")
    time.sleep(1)
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.05)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(read_snapshot_output(cluster))
    return {"match_count": 0}, {"match_count": outcomes["closed"]["match"]}


case.run_test(check_upgrade, use_previous_release)

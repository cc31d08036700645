"""ONBOARD-3: a run's examples keep the values of purged captures without any time limit.

Trigger:  A policy keeps a personal field, and a run has a mismatch in it. The operator follows the changelog's steps
          for such values: corrects the policy, runs `snapshot remove`, and lets the captures expire.
          `retention_age` is 20 s instead of 8 days.
Expected: "Older captures and verdicts are purged" (docs/log.md), so `scan --values` finds nothing.
Actual:   `capture export` and `report --format jsonl` are empty, and `report` still prints the value. It is in each
          log node's checkpoints until `run delete`, which the steps for the upgrade from 19d0f66c do not mention.
Cause:    The run's summary has three examples for each group of differences, and is part of the shard's state machine
          (crates/log/src/state/runs.rs). No purge removes those examples.
Control:  The candidate has no mismatch.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

VALUE = "Zebediah Quillfeather"

case = Case(
    schema=f"""
    CREATE TABLE accounts (id int PRIMARY KEY, label text);
    INSERT INTO accounts SELECT generate_series(7000, 7099), '{VALUE}';
    """,
    policy="""
    inbound."GET /accounts/{account_id}".keep = ["path.account_id", "response.label"]
    table.accounts.keep = ["id", "label"]
    """,
    settings={"storage.retention_age": '"20s"'},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request: Request) -> dict[str, str]:
    statement = "SELECT label FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"label": row["label"] + "!" * request.is_regressed}


def check_erasure(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run("--candidate", "v1" if IS_CONTROL_RUN else "v2")
    for account_id in range(7000, 7012):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    cluster.finish_run()
    policy = case.policy.replace(', "response.label"', "").replace(', "label"', "")
    (cluster.directory / "policy.toml").write_text(policy)
    cluster.run_command("apply")
    cluster.run_command("snapshot", "create")
    cluster.run_command("snapshot", "remove", "1")
    wait_until(lambda: not cluster.list_verdicts(), "the purge of the verdicts", 90, 1)
    time.sleep(40)
    (cluster.directory / "values.txt").write_text(f"{VALUE}\n")
    scan = cluster.call_command("scan", "--values", "values.txt")
    print(scan.stdout)
    return {"scan_status": 0, "is_in_report": False}, {
        "scan_status": scan.returncode,
        "is_in_report": VALUE in cluster.run_command("report"),
    }


case.run_test(check_erasure)

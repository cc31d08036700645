"""OPERATOR-10: a partition that is added while the snapshot node is down ends the change log for a live run.

Trigger:  The worker shares the snapshot node's data directory, as under `up`. The node is killed while
          production writes, a partition is added, and the node restarts. Another writer then closes
          accounts, and v2 wrongly gives a closed account a bonus.
Expected: The change log continues across the crash (DURABLE-5) and the new partition (DB-15). Each request
          is a mismatch.
Actual:   The worker ends the log: "its schema has changed among the transactions that it repeats". The
          follower continues, so no generation is cut. Each request matches, `status` is healthy, and the
          gate passes.
Cause:    The worker has read the local copy's last 200 ms, which were not uploaded. The successor repeats
          them after its `Record::Migration`, and `SegmentReader::check_repetition`
          (crates/database/src/store/change_log/reader.rs) reports that as damage.
Control:  The partition is added after the restart.

It needs psycopg2.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)
PARTITION_STATEMENT = "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)"

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    CREATE TABLE events (id serial, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    table.events.keep = ["id", "day"]
    """,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def send_open_requests(cluster: Cluster, count: int) -> None:
    for _ in range(count):
        cluster.send_request("open", "GET", "/accounts/7000/bonus")
        time.sleep(0.5)


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    script = "INSERT INTO events (day) VALUES (1); SELECT pg_sleep(0.02);\n" * 400
    writer = threading.Thread(target=cluster.execute_sql, args=(script,))
    writer.start()
    send_open_requests(cluster, 10)
    cluster.stop_node("snapshot")
    send_open_requests(cluster, 12)
    writer.join()
    if not IS_CONTROL_RUN:
        cluster.execute_sql(PARTITION_STATEMENT)
    cluster.start_node("snapshot")
    cluster.wait_for_verdicts()
    if IS_CONTROL_RUN:
        cluster.execute_sql(PARTITION_STATEMENT)
    wait_until(lambda: "has repeated" in cluster.read_node_output("snapshot"), "the new partition")
    time.sleep(3)
    for account_id in ACCOUNT_IDS:
        cluster.execute_sql(f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}")
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"), cluster.read_node_output("worker", "worker-1"))
    print(f"the gate exits with {cluster.check_gate()}")
    return {"mismatch": len(ACCOUNT_IDS)}, dict(outcomes["closed"])


case.run_test(check_change_log)

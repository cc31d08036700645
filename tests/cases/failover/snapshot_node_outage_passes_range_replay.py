"""TRACE-5: a restart of the snapshot node during the replay of a saved range makes the gate pass.

Trigger:  Staff close 40 accounts after the snapshot, and each gets a deposit. The candidate has lost
          the condition `closed_at IS NULL`. The range is replayed by a worker on another host, and
          the snapshot node is stopped with SIGTERM for 15 s. `--control` leaves it running.
Expected: Each deposit is a `mismatch`, once the worker can read the change log again. At least the
          gate fails.
Actual:   All are `match`, and the gate passes.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

REGRESSED_COUNT = 40
OUTAGE_SECONDS = 15
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, closed_at timestamptz);
INSERT INTO accounts SELECT generate_series(1000, 2999);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[table.accounts]
keep = ["id", "balance", "closed_at"]
""",
    has_remote_workers=True,
)


@case.add_route("POST /accounts/{account_id}/deposits")
def add_deposit(request):
    condition = "" if request.is_regressed else " AND closed_at IS NULL"
    request.execute_sql(
        "UPDATE accounts SET balance = balance + 5 WHERE id = %s" + condition,
        request.path_parameters["account_id"],
    )
    return {}


def send_deposits(cluster, label, first_account_id, count):
    for account_id in range(first_account_id, first_account_id + count):
        cluster.send_request(label, "POST", f"/accounts/{account_id}/deposits")


def format_time(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def test_case(cluster):
    start_time = format_time(time.time())
    cluster.execute_sql("UPDATE accounts SET closed_at = now() WHERE id >= 2000")
    time.sleep(1)
    send_deposits(cluster, "regressed", 2000, REGRESSED_COUNT)
    time.sleep(4)
    cluster.run_command("run", "start", "--from", start_time, "--to", format_time(time.time() - 1))
    wait_until(
        lambda: "generation 1 is ready" in cluster.read_node_output("worker", "worker-1"),
        "the worker to fetch the generation",
    )
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot", number=signal.SIGTERM)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_node("snapshot")
    cluster.wait_for_verdicts()
    mismatch_count = cluster.count_outcomes()["regressed"]["mismatch"]
    print(f"{mismatch_count} of {REGRESSED_COUNT} regressed requests are mismatches")
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)

"""TRACE-4: after a restart of production's database, regressions match and the gate passes.

Trigger:  Production's PostgreSQL restarts, and 270 requests get 500 meanwhile. Once the change log
          continues, staff close 40 accounts, and each gets a deposit. The candidate has lost the
          condition `closed_at IS NULL`. `--control` restarts PostgreSQL too, but sends no request
          during the outage.
Expected: Each of the 40 deposits is a `mismatch`.
"""

import shlex
import signal
import subprocess
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

FAILED_COUNT = 270
REGRESSED_COUNT = 40
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, closed_at timestamptz);
INSERT INTO accounts SELECT generate_series(1000, 2999);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id", "response.error"]
[table.accounts]
keep = ["id", "balance", "closed_at"]
""",
    # The failed requests are inconclusive. A longer run would dilute them.
    settings={"compare.gate.min_conclusive_ratio": 0.1},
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


def restart_production_database(cluster):
    directory = cluster.directory / "postgres"
    control_command = [cluster.bin_directory / "pg_ctl", "-sD", directory]
    subprocess.run([*control_command, "stop", "-W"], user="nobody", check=True)
    wait_until(lambda: not (directory / "postmaster.pid").exists(), "the shutdown of PostgreSQL")
    send_deposits(cluster, "failed", 1000, 0 if IS_CONTROL_RUN else FAILED_COUNT)
    options = f"-F -k '' -p {cluster.ports['database']} -c wal_level=logical"
    options += " -c max_slot_wal_keep_size=1GB"
    command = [cluster.bin_directory / "postgres", "-D", directory, *shlex.split(options)]
    cluster.start_process(command, signal.SIGQUIT, user="nobody", stderr=subprocess.DEVNULL)
    ready_command = [cluster.bin_directory / "pg_isready", "-qd", cluster.database_url]
    wait_until(lambda: subprocess.run(ready_command).returncode == 0, "PostgreSQL")


def test_case(cluster):
    cluster.start_run()
    restart_production_database(cluster)
    wait_until(
        lambda: cluster.execute_sql("SELECT active FROM pg_replication_slots").strip() == "t",
        "the follower to reconnect",
    )
    if not IS_CONTROL_RUN:
        cluster.wait_for_verdicts()
    cluster.execute_sql("UPDATE accounts SET closed_at = now() WHERE id >= 2000")
    time.sleep(1)
    send_deposits(cluster, "regressed", 2000, REGRESSED_COUNT)
    mismatch_count = cluster.finish_run()["regressed"]["mismatch"]
    return (
        f"{REGRESSED_COUNT} mismatches, gate exit status 1",
        f"{mismatch_count} mismatches, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)

"""TRACE-6: the follower does not notice that production was restored from a disk snapshot.

Trigger:  Production's data directory is copied. A bad job then sets every balance to 0, so the
          operator puts the copy back and starts PostgreSQL. It has the same system identifier,
          timeline and slot. `--control` also drops the slot, as a restore with pg_basebackup does.
Expected: The follower diverges and is loaded again. Requests on the next generation match.
Actual:   It continues. It keeps the transactions that production has lost, and skips the new ones
          until production's WAL reaches its old position. Every later generation has the wrong
          rows, no request on them is conclusive, and `status` shows no problem.
Cause:    `Follower::open_session` (crates/snapshot/src/follower/mod.rs) compares only the system
          identifier, the timeline, and whether the slot is ahead. `identify_system`
          (crates/database/src/replication.rs) discards the server's WAL position, which is behind
          the follower's.
"""

import shlex
import signal
import subprocess
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

READ_COUNT = 10
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 500);
INSERT INTO accounts SELECT generate_series(1000, 9999);
""",
    policy="""
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.balance"]
[table.accounts]
keep = ["id", "balance"]
""",
    settings={"database.snapshot.min_interval": '"5s"'},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request):
    statement = "SELECT balance FROM accounts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["account_id"])[0])


def restart_production_database(cluster, shell_command):
    """Stop PostgreSQL, run `shell_command` in the cluster's directory, and start it again."""
    directory = cluster.directory / "postgres"
    stop_command = [cluster.bin_directory / "pg_ctl", "-sWD", directory, "stop"]
    subprocess.run(stop_command, user="nobody", check=True)
    wait_until(lambda: not (directory / "postmaster.pid").exists(), "the shutdown of PostgreSQL")
    subprocess.run(shell_command, shell=True, cwd=cluster.directory, check=True)
    options = f"-F -k '' -p {cluster.ports['database']} -c wal_level=logical"
    options += " -c max_slot_wal_keep_size=1GB"
    command = [cluster.bin_directory / "postgres", "-D", directory, *shlex.split(options)]
    cluster.start_process(command, signal.SIGQUIT, user="nobody", stderr=subprocess.DEVNULL)
    ready_command = [cluster.bin_directory / "pg_isready", "-qd", cluster.database_url]
    wait_until(lambda: subprocess.run(ready_command).returncode == 0, "PostgreSQL")


def test_case(cluster):
    restart_production_database(cluster, "cp -a postgres backup")
    cluster.execute_sql("UPDATE accounts SET balance = 0")
    position = cluster.execute_sql("SELECT pg_current_wal_lsn()").strip()
    query = f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"
    wait_until(lambda: cluster.execute_sql(query).strip() == "t", "the follower to catch up")
    slot_removal = " && rm -r postgres/pg_replslot/shadowtee" if IS_CONTROL_RUN else ""
    restart_production_database(cluster, "rm -r postgres && mv backup postgres" + slot_removal)
    cluster.execute_sql("UPDATE accounts SET balance = balance + 7 WHERE id < 1100")
    time.sleep(3)
    cluster.run_command("snapshot", "create")
    cluster.start_run()
    for account_id in range(1000, 1000 + READ_COUNT):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    match_count = cluster.finish_run()["read"]["match"]
    print(f"{len(cluster.list_generations())} generations")
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    return f"{READ_COUNT} matches", f"{match_count} matches"


case.run_test(test_case)

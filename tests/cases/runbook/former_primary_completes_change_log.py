"""OPERATOR-4: after a switchover, `primary_url` keeps reading the former primary, so a lagging log counts as complete.

Trigger:  `source_url` names a standby. The service and `primary_url` use one address, here a TCP proxy.
          Another standby is promoted and gets that address. The former primary keeps running, read-only.
          The source is attached to the new primary 8 s later. Meanwhile another writer closes accounts,
          and v2 wrongly gives a closed account a bonus.
Expected: The log is complete only "through each time at which the primary had a position that the follower
          has reached" (docs/database.md). Each request waits for the source, and is a mismatch.
Actual:   Each request matches, and the gate passes. The commits are logged with a later time, so a later
          replay matches too.
Cause:    `track_primary` (crates/snapshot/src/follower/sampler.rs) keeps one connection for as long as
          it answers. SOURCE-3 was fixed only for `source_url`.
Control:  The former primary is stopped.

It needs psycopg2 and the PostgreSQL of .tools.
"""

import contextlib
import json
import signal
import socket
import threading
import time

from cluster import Request, allocate_ports
from database_cluster import IS_CONTROL, DatabaseCase, DatabaseCluster
from standby import READER_ROLE, Standby, select_newest_release, set_source_port

ACCOUNT_IDS = range(7100, 7112)
ATTACHMENT_DELAY_SECONDS = 8


class SwitchableProxy:
    """Forwards each new connection to the current `target_port`."""

    def start_listening(self, cluster: DatabaseCluster) -> None:
        port, self.target_port = allocate_ports(["port"])["port"], cluster.ports["database"]
        self.server = socket.create_server(("127.0.0.1", port))
        url = f"postgres://postgres@127.0.0.1:{port}/postgres"
        cluster.case.production_environment["DATABASE_URL"] = url
        cluster.case.settings["database.primary_url"] = json.dumps(url)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.server.accept()
            target = socket.create_connection(("127.0.0.1", self.target_port))
            for sockets in ((client, target), (target, client)):
                threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


select_newest_release()
proxy = SwitchableProxy()
case = DatabaseCase(
    schema=READER_ROLE
    + """
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    """,
    policy="""
    inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
    table.accounts.keep = ["id", "closed_at"]
    """,
    settings={"database.snapshot.method": '"follow"', "replay.candidate": '"v2"'},
    configure=proxy.start_listening,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def log_snapshots(cluster: DatabaseCluster, is_started: threading.Event) -> None:
    """A standby creates a slot only once its primary has logged its running transactions."""
    while not is_started.wait(0.5):
        cluster.execute_in_production("SELECT pg_log_standby_snapshot()")


def check_switchover(cluster: DatabaseCluster) -> tuple[bool, str]:
    source, successor = Standby(cluster, "source"), Standby(cluster, "successor")
    set_source_port(cluster, source.port)
    is_started = threading.Event()
    threading.Thread(target=log_snapshots, args=(cluster, is_started), daemon=True).start()
    cluster.start_shadow_or_exit()
    is_started.set()
    cluster.execute_in_production("ALTER SYSTEM SET default_transaction_read_only = on")
    cluster.execute_in_production("SELECT pg_reload_conf(), pg_sleep(1)")
    # The source must not receive WAL that the successor lacks.
    source.wait_for_replay()
    source.set_upstream_url("")
    successor.wait_for_replay()
    successor.execute_statement("SELECT pg_promote()")
    proxy.target_port = successor.port
    if IS_CONTROL:
        cluster.database_process.send_signal(signal.SIGINT)
        cluster.database_process.wait()
    for account_id in ACCOUNT_IDS:
        successor.execute_statement(
            f"UPDATE accounts SET closed_at = now() WHERE id = {account_id}"
        )
        time.sleep(0.1)
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    time.sleep(ATTACHMENT_DELAY_SECONDS)
    source.set_upstream_url(successor.url)
    live_outcomes, later_outcomes = (dict(cluster.replay_traffic("v2")["closed"]) for _ in range(2))
    print(cluster.read_shadow_log())
    print(f"the gate exits with {cluster.check_gate()[0]}")
    expected = {"mismatch": len(ACCOUNT_IDS)}
    summary = f"expected: {expected}; actual: {live_outcomes} live, {later_outcomes} later"
    return live_outcomes == later_outcomes == expected, summary


case.run_test(check_switchover, starts_shadow=False)

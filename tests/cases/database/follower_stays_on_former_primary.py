"""SOURCE-3: DB-21, DB-22: after a switchover, the follower stays on the former primary.

Trigger:  The service and `database.source_url` use one address, here a TCP proxy. A standby is
          promoted, and new connections go to it. The former primary keeps running, read-only.
Expected: The follower is loaded again. A regression that needs another writer's row mismatches.
Actual:   The follower keeps its connections to the former primary, and declares its log complete.
          Even a new generation lacks every later write. The regression matches.
Cause:    Only `Follower::open_session` (crates/snapshot/src/follower/mod.rs) compares the timeline.
          The schema check and `copy_cluster` connect to the new primary, but do not compare it.
Control:  The former primary is stopped.
"""

import contextlib
import signal
import socket
import threading
import time

from cluster import allocate_ports
from database_cluster import IS_CONTROL, DatabaseCase, execute_statement
from standby import READER_ROLE, Standby, set_source_port

ACCOUNT_IDS = range(7100, 7112)


class SwitchableProxy:
    """Forwards each new connection to the current `target_port`."""

    def start_listening(self, cluster):
        self.port, self.target_port = allocate_ports(["port"])["port"], cluster.ports["database"]
        self.server = socket.create_server(("127.0.0.1", self.port))
        url = f"postgres://postgres@127.0.0.1:{self.port}/postgres"
        cluster.case.production_environment["DATABASE_URL"] = url
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.server.accept()
            target = socket.create_connection(("127.0.0.1", self.target_port))
            for sockets in ((client, target), (target, client)):
                threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


proxy = SwitchableProxy()
case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE accounts (id int PRIMARY KEY, tier text DEFAULT 'basic');
INSERT INTO accounts SELECT generate_series(7000, 7999);
""",
    policy="""
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.can_order"]
[table.accounts]
keep = ["id", "tier"]
""",
    settings={"database.snapshot.min_interval": '"5s"', "replay.candidate": '"v2"'},
    configure=proxy.start_listening,
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request):
    statement = "SELECT tier FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"can_order": row["tier"] == "basic" or not request.is_regressed}


def test_case(cluster):
    standby = Standby(cluster)
    set_source_port(cluster, proxy.port)
    cluster.start_shadow_or_exit()
    cluster.execute_in_production("ALTER SYSTEM SET default_transaction_read_only = on")
    cluster.execute_in_production("SELECT pg_reload_conf()")
    standby.wait_for_replay()
    standby.execute_statement("SELECT pg_promote()")
    proxy.target_port = standby.port
    if IS_CONTROL:
        cluster.database_process.send_signal(signal.SIGINT)
        cluster.database_process.wait()
    standby.execute_statement("UPDATE accounts SET tier = 'premium'")
    time.sleep(20)
    print(cluster.run_process("snapshot", "create").stderr)
    for account_id in ACCOUNT_IDS:
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    outcomes = cluster.replay_traffic("v2")["read"]
    generation_url = cluster.open_generation(cluster.list_generations()[-1])
    tiers = execute_statement(generation_url, "SELECT DISTINCT tier FROM accounts")
    print(f"tiers in the newest generation: {tiers}")
    print(f"`status` exits with {cluster.run_process('status').returncode}")
    gate_status, _ = cluster.check_gate()
    return (
        outcomes["match"] == 0 and gate_status == 1,
        f"expected: no match, gate exit status 1; actual: {dict(outcomes)}, {gate_status}",
    )


case.run_test(test_case, starts_shadow=False)

"""CLIENT-7: DB-19: a transaction pooler with `server_round_robin = 1` is taken for a session pooler,
and production's own connections become read-only.

Trigger:  `database.source_url` is production's PgBouncer in transaction mode, with a fixed `user`
          for the database, `server_round_robin = 1` and two idle server connections.
          The operator runs `policy check --database`.
Expected: it refuses the URL, and the service's writes keep working.
Actual:   it sets its parameters on the shared connections. Every write of the service then
          fails, also after shadowtee has exited.
Cause:    `check_session_mode` (crates/snapshot/src/source/pooler.rs) alternates between two clients
          and expects two alternating process IDs, which a round robin over two servers gives too.
Control:  `server_round_robin = 0`.
"""

import contextlib
import shutil
import subprocess

from cluster import allocate_ports, is_listening, wait_until
from database_cluster import IS_CONTROL, DatabaseCase, execute_statement, get_server_user

WRITE_COUNT = 20
case = DatabaseCase(
    schema="CREATE TABLE orders (id serial PRIMARY KEY);",
    policy='[inbound."GET /health"]\n[table.orders]\nkeep = ["id"]\n',
)


def start_pooler(cluster):
    """Start PgBouncer, and return its port."""
    port = allocate_ports(["pooler"])["pooler"]
    (cluster.directory / "pooler-users").write_text('"reader" ""\n"service" ""\n')
    (cluster.directory / "pooler.ini").write_text(f"""
[databases]
postgres = host=127.0.0.1 port={cluster.ports["database"]} user=postgres
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = trust
auth_file = pooler-users
pool_mode = transaction
server_round_robin = {int(not IS_CONTROL)}
""")
    cluster.start_process(
        [shutil.which("pgbouncer", path="/usr/sbin:/usr/bin"), "pooler.ini"],
        user=get_server_user(),
        stderr=subprocess.DEVNULL,
    )
    wait_until(lambda: is_listening(port), "PgBouncer")
    return port


def test_case(cluster):
    import psycopg2

    url_template = f"postgres://{{}}@127.0.0.1:{start_pooler(cluster)}/postgres"
    service_url, reader_url = map(url_template.format, ("service", "reader"))
    # Two overlapping transactions leave two server connections in the pool.
    with contextlib.closing(psycopg2.connect(service_url)) as connection, connection:
        connection.cursor().execute("INSERT INTO orders DEFAULT VALUES")
        execute_statement(service_url, "INSERT INTO orders DEFAULT VALUES")
    path = cluster.directory / "shadowtee.toml"
    old_line, new_line = (f'source_url = "{url}"' for url in (cluster.database_url, reader_url))
    path.write_text(path.read_text().replace(old_line, new_line))
    command = [cluster.binary, "policy", "check", "--database"]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
    print(f"`policy check` exited with {result.returncode}: {result.stderr}")
    errors = []
    for _ in range(WRITE_COUNT):
        try:
            execute_statement(service_url, "INSERT INTO public.orders DEFAULT VALUES")
        except psycopg2.Error as error:
            errors.append(str(error).splitlines()[0])
    return (
        not errors,
        f"expected: 0 of {WRITE_COUNT} writes fail; actual: {len(errors)} {sorted(set(errors))}",
    )


case.run_test(test_case, starts_shadow=False)
